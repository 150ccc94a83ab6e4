# A run that was guessed to be small filled the heap

## Found by

An independent test of the stores, by a model.

## How it showed

A move of one shard, with 75,000 events and 15 million entries, ended all three row nodes with `OutOfMemoryError`, at every start.

## Cause

A run was built on the heap if a guess of its size was under the shard's share. The guess took 32 followers for each post, and a run on the heap had no way out.

## Fix

The builder counts its bytes, and moves the run to a file once it passes twice the share, or 256 KiB. The guess remains, and only saves that copy. The log's stores get the same bound.

A first try moved the run at the share itself. That would add a sync to live steps whose runs a flush takes anyway.

## Test

`BoundedMemoryTest.aRunThatWasExpectedToBeSmallMovesToAFileWhenItIsNot` fails on 0.4.0. `faults/move/canary_move_ends_row_nodes.py` passes.
