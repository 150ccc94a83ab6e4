# A node was called drained while every shard was placed on it

## Found by

An independent test of the operator's tools, by a model.

## How it showed

Before the move, `nodes list` said `drained` without a rebalance. The node was stopped, and the move left two live copies of every shard.

## Cause

It counted the copies that a node holds, and idle shards have no row copies yet.

## Fix

It counts where the row copies are placed too. Without a status it says `draining`.

## Test

`NodeCopiesTest.aNodeIsNotDrainedWhileAMoveWouldFillIt`, and `faults/operations/node_is_called_drained_too_soon.py`, which failed before and passes.
