# A view that did not fit took the room of the copies beside it

## Found by

An independent test of the optional views, by a model.

## How it showed

A view's build filled the disks of all row nodes, and kept what it had written. Later posts then stopped all copies of a shard.
On a list node, one shard of a blocked view stayed in memory, and the node gave up a list copy that a rollback needed.

## Cause

A view that is being built ranked with the other copies that serve nothing, and each copy gave way only for itself. The main copies step first, so they noticed the shortage first. On disk nothing limited a view at all.

## Fix

`SpareRoom` has one rule for both stores. All copies of such a view on a node are emptied when any copy there waits for room, when the list copies' room is used up, or when less than 256 MiB of the disk is spare.
The other copies no longer count such a view when they judge their own room.

A build now needs 256 MiB more than it writes, and a passing disk fault on a node makes that node's build start again. No format changed.

## Test

`ViewRoomTest.aViewThatDoesNotFitLeavesTheWayBackItsMemory` and `ViewRoomTest.aViewThatIsNotDoneGivesItsDiskBack`.
The scripts are `faults/views/unfit_view_takes_the_way_back.py` and `faults/views/unfit_view_fills_the_serving_row_disks.py`.
