# A hold took the memory guard off a waiting rollback

## Found by

An independent test of the move, by a model, on real processes.

## How it showed

A rollback waited whole with `memory is short`. After `start --no-cutover`, 11 of 16 shards went to the list store and filled it, and both data centers refused writes.

## Cause

The guard counted only shards whose goal was the list store, and the hold had replaced that goal.

## Fix

It counts every shard that is on its way back. Control's own retreat had no such guard, and now sends nothing back while some list copy does not fit.
A hold was also dropped for a shard that control was sending back, and is now kept.

## Test

`GuardsTest`. On 199fe28 the epochs change. `faults/move/hold_passes_the_rollbacks_memory_guard.py` passes.
