# `nodes restart` waited for the node that it was to restart

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A list node had given up a copy, and the runbook says to give it more memory and restart it. The command waited for that node for half an hour. A paused backfill held up every restart too.

## Cause

The node had to be sound before its own stop, and every copy that was not live counted against it.

## Fix

Before its stop the node only has to answer. A copy that serves nothing and is paused or given up is not waited for. A wrong token now ends the command with the gateway's words, where it blamed sound nodes, and a node that the gateway knows only by number is counted.

## Test

`NodeCopiesTest`. Its classes are new, so the failure without the fix is that of `faults/operations/restart_waits_for_the_node_itself.py`, which now passes.
