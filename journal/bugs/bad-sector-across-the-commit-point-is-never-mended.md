# A bad sector across the commit point was never mended

## Found by

Seed 104061 of `SeedsTest`, after an unrelated change had given it another course. That change was the first suspect.

## How it showed

A control replica came back on an old disk, with a bad sector in its newest file. It logged "cannot read entry 32 even after writing it again", and stayed out of its group for good.

## Cause

A disk replaces a bad sector only if one write covers it. A repair writes only the entries that the replica knows to be committed, and this sector also held later ones.
The replica could not learn of later commits without reading the damaged entry.

## Fix

If the first entry after the repaired ones is uncommitted and damaged too, the same write zeroes up to 4 KiB after them. That entry is then dropped with the rest of the tail, under the restart rule, as any damaged tail is.

## Test

`SegmentLogTest.aBadSectorThatReachesIntoTheUncommittedTailIsMended` and that seed fail without the fix. No real disk was tried.
