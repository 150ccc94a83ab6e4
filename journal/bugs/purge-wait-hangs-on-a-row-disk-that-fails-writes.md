# `purge --wait` hung without a reason when a row node could not write

## Found by

An independent test of erasure, by a model.

## How it showed

With one row node's disk read-only, the command never ended, and the status said that the node was not stuck. An unknown file among the row files did the same.

## Cause

A row node knew only two obstacles, lag and free space. The command renews its patience while there is none.

## Fix

The node also reports its store's write failure, and names a stray file that it has waited 30 seconds for.

## Test

`ErasureProceduresTest.aFileThatARowNodeDoesNotKnowIsNamed` shows the second case. `faults/erasure/purge_wait_hangs_on_a_row_disk_that_fails_writes.py` shows the first.
