# A stalled reader of standard error stopped reads

## Found by

An independent test of faults known from similar systems, by a model.

## How it showed

The list node's standard error was a full pipe. When a log node died, the list node's one line about that blocked the loop that applies events.

## Cause

Lines were written on the calling thread.

## Fix

A node logs through Logback's `AsyncAppender`, which drops lines when 4,096 wait. Before it ends, it gives them a second to leave. Writing the last words directly would have kept a crashed node from ever exiting.

Cost: a node that is killed can lose its last lines.

## Test

`LogOutputTest`, which times out without the queue. `faults/operations/blocked_log_output_stops_reads.py` passes.
