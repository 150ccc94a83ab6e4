# A bad sector in a Raft log's newest file ended the node

## Found by

The simulation, once it drew read errors, in a run by a model. It was not tried on real processes.

## How it showed

A replica with an unreadable sector at the start or the end of its newest file crashed at every start. If the sector held the file's header, it was never mended.

## Cause

A read of which no sector could be had was taken for a disk that is away, so that sound data is not thrown out. One sector can cover a short read, or a quiet group's whole log.
And a disk replaces a bad sector only when one write covers it, while the header and the first records were written apart.

## Fix

Before it blames the whole disk, a replica tries both ends of the file, and its ballot if the file is a single sector. The header goes into the same write as the first records.

A replica that can read neither its one-sector log nor its ballot still exits, as it would on a dead disk.

## Test

`DiskFaultsTest.aMemberStartsOverABadSectorInItsNewestFile` fails without the fix. `HalfFaultsTest.badSectors` and the storms draw such sectors.
