# A resharded cluster's file started a cluster that could not serve

## Found by

An independent test of second moves, by a model.

## How it showed

A cluster had resharded and drained its first row nodes. It lost all disks, was started anew from its file, and imported its backup. Every read then got 503.

## Cause

A new ledger always began on row store 0, which had no nodes left.

## Fix

If row store 0 is drained, the first record puts the shards on the newest store in use, as `finished`. A refill makes the same kind of record, so no format changed.

## Test

`SecondMoveTest.aNewClusterStartsOnTheRowStoreThatItsFileHasLeftInUse`, and `faults/reshard/resharded_file_starts_a_cluster_that_cannot_serve.py`.
