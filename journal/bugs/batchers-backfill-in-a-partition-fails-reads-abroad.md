# A Batcher's backfill in a partition fails reads abroad

The [flow control of 0.9.0](../flow-control.md) replaced the code that this page describes, and its script has passed since. The rest of the page is from before that.

## Found by

An independent test of the Java client on real processes, by a model.

## How it showed

The west had a steady 5,000 likes a second. In a cut of 40 s, one `Batcher` in the east saved 170,000 edits of 4 KB. The west then took 21 to 23 s to catch up, and refused 45% of its reads meanwhile, in three runs of three.
Without the likes it took 2.7 s.

## Cause

[The room for callers that fail over](failover-is-taken-for-a-surge.md) brought this. It gives a `Batcher` the other side's usual number of events, at each gateway and whatever they cost.

## Fix

None was tried. The room should be counted in work, and not in events. Taking it away would bring back refusals for an app that fails over, which is the more usual case.

## Test

`faults/overload/batchers_backfill_in_a_partition_fails_reads_abroad.py`.
