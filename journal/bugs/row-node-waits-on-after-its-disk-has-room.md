# A row node waited on after its disk had room

## Found by

An independent test of the stores, by a model, from reading the code. A script then showed it.

## How it showed

On release 0.5.0, a row node's replay did not fit its disk, eight times. The copy was live only 65 s after the disk had grown. After a ninth try it would have been 128 s.

## Cause

The wait after a replay that lacks room doubles, since each try reads the log again, and only time ended it. A failed write was never affected: it is tried again after 1 or 2 s.

## Fix

The wait also ends once the disk has a sixteenth and 4 MiB more free than at the last try. That is measured before the try, so its own scratch files do not count as a gain.

## Test

`RowStorageTest.aCopyThatLackedRoomTriesAgainOnceTheDiskHasGainedSome`, and `faults/stores/row_node_waits_on_after_its_disk_has_room.py`.
