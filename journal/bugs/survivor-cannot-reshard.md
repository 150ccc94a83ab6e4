# A survivor could not reshard

## Found by

An independent test of pairs of procedures, by a model.

## How it showed

After `abandon`, `reshard` exited with 3, because no gateway of the abandoned side answered.

## Cause

The command needed the status of every data center in the file, and three machines in each.

## Fix

It asks control whether a side is abandoned, and leaves that side out. Machines for it are optional, and none of its nodes is drained, so that a refill still finds a row store there.

## Test

`RowStoreChangesTest.anAbandonedDataCenterNeedsNoMachinesAndKeepsItsStore`, and `faults/reshard/survivor_cannot_reshard.py`.
