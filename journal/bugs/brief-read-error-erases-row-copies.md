Partly outdated: the probe [now syncs its file and evicts it](disk-probe-passes-on-the-page-cache.md).

# A brief read error erased sound row copies

## Found by

An independent test of the stores, by a model, from reading the code. A script then showed it.

## How it showed

On release 0.5.0, the three row nodes of a side got `EIO` from their row folders for 30 s. They erased a copy 1,221 times, since each replay failed too, and 53 reads got 503. A large shard would have been away for its whole replay.

## Cause

The first failed read of a row file or manifest counted as damage. That is right for [a bad sector](bad-sector-stops-row-node.md), but storage that fails for a moment does so for every file, and often for every node.

## Fix

A row node repeats a failed read four times a second (`PatientDisk`). It counts as damage only after 10 s in which a new file could be written and read back, or after an hour in any case. Until then the node behaves as on a hung disk.

The first version read that file only past the page cache, and 7 copies were still erased: the script's shim does not see direct reads. It is now read in both ways.

## Cost

A copy with a real bad sector is replayed 10 s later, and the threads that need the sector wait so long. At a start that is the node's loop.
Log nodes had [the same bug](brief-read-error-erases-post-directories.md).

## Test

`RowStorageTest.aShardOutlastsABriefReadError` and `aShardOutlastsALongErrorOfTheWholeDisk`, and `faults/stores/brief_read_error_erases_row_copies.py`.
