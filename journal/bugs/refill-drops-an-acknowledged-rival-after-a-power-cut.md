# After a power cut, a refill dropped an acknowledged event

## Found by

An independent test of the core, by a model, which cut the power of real file systems.

## How it showed

A side acknowledged a like in a partition, and lost power 0.1 s later. It was vouched for on older disks, and took another content under that identity. A refill was then given two of the newest disks. It exited with 0, and left the first like in a `.not-saved` file.

## Cause

[The fix for a killed follower](refill-drops-a-followers-last-entry.md) marks each entry that a follower takes. The entry was synced before its acknowledgement, but the mark only once a second. So after a power cut, up to a second of acknowledged entries looked like a dead leader's.

## Fix

Before it accepts its first entry, a follower durably marks that it vouches for all that its disk has. It narrows that to its last entry when it begins to lead, when its side stops serving, and at its next start.

A sync of the mark with each entry would have doubled the syncs of every write. A mark that runs ahead by some entries needs the same narrowing at a start, and a further sync now and then.

## Cost

One more sync each time that a replica begins to follow, and one write less for each entry. The file's format is the same.

## What is left

A leader's own mark still trailed by up to a second, which [was mended later](refill-drops-a-leaders-last-entry.md).

## Test

`RivalsInOldLogsTest.aFollowersLastEntryCountsAfterAPowerCut` fails without the fix. The script is `refill_drops_an_acknowledged_rival_after_a_power_cut`.
