# A purge passed over a row node that was being drained

## Found by

An independent test of erasure, by a model.

## How it showed

After `nodes drain`, a row node still held its copies and served. `purge --wait` exited with 0 while that node's files had the deleted texts.

## Cause

The survey asked `Layout.nodes`, which leaves out a row node as soon as the cluster file marks it. The check of copies after a log node's start used the same list.

## Fix

Both now ask `Layout.allStoreNodes`. A node that answers always counts. A silent row node is passed over only if it is drained and control has no copy on it (`RetiredStores`). The gateway's report on erasure gained a last field for that. A drained node that is stopped costs each survey one failed call.

## Test

`ErasureProceduresTest.aDrainedRowNodeThatStillHasCopiesErasesToo`, and `faults/erasure/purge_passes_over_a_drained_row_node.py`.
