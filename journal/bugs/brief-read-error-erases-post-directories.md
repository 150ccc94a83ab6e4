# A brief read error erased sound post directories

## Found by

An independent test of the core, by a model, with a script.

## How it showed

A side's three log nodes got `EIO` on reads for 2 s. All three erased their post directories. At 3 million posts, reads got 503 for up to 7 s after the disks were sound, and writes got 429. The rebuild reads the whole log.

## Cause

The first failed read counted as damage, in a post directory and in an identity index. [The fix for row copies](brief-read-error-erases-row-copies.md) had left log nodes out.

## Fix

The rule of that fix is now `ReadPatience`, which both kinds of node use: an error is damage after 10 s on a disk that can read other data, or after an hour. It now counts the time of slow reads too.

A row node waits inside the read. That was not tried here, since a leader reads its index on its loop, and all partitions share the workers. So the read still fails at once, and the store goes out of use: peers serve, and a leader hands over.
`WatchedDisk` remembers the read, and a worker repeats it five times a second. If it passes, the store is opened again from its files and catches up from the log, as after a restart. A starting node waits for the verdict.

## Cost

A replica with a real bad sector starts its rebuild 10 s later, and is out of use meanwhile. A start takes 10 s longer for each store that cannot be opened, and up to an hour on a disk that reads nothing.
Control's checkpoint and the ballots had [the same flaw](brief-read-error-at-a-start-keeps-a-side-down.md).

## Test

`ReadErrorsTest` and `faults/stores/brief_read_error_erases_post_directories.py`.

`OldIdentitiesTest.aLeaderThatCannotReadItsOldIdentitiesRebuildsThem` expected the rebuild at the first error, which was this bug. It still expects the same answers at the same moments. It now expects no rebuild then, one 11 s later, and the same answers after it.
