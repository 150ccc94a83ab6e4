# The catch-up after a flood was taken for too slow

## Found by

`many_live_writers_outlast_a_partitions_catch_up`, which passed on 0.8.0. That release slowed live writes in a partition.

## How it showed

After 55 s apart, the west caught up in 28 to 48 s. That is a gain of over a second each second, where half a second is enough. Still it refused reads for 3 to 37 s.

## Cause

`CatchUp` measured the gain by the age of the newest event that is shown, so it wanted 1.5 s of the flood in every second. No side can apply a flood faster than an equal side took it.
But a flood ends at the heal, or is slowed to the sized peak, so the later seconds cost little. The age hardly falls at first, and then drops at once.

[Standstills of the stores](cuts-wait-for-starved-flushes.md) added to it.

## Fix

It also counts as gain that the number of events still to be shown falls, at a pace that ends the catch-up within twice the partition's length and 9 s. Under a steady load both measures give the same deadline.
Answers carry `Feedshift-Behind` meanwhile. Events from the middle of such a partition can show later than the age alone allowed, where reads got 503 before. The latest end of the catch-up is the same.

Slowing live writes in a partition was not taken again, since a failover must not be refused.

## Test

Three new cases of `CatchUpTest` fail without the fix. The script passed in both of its runs, with catch-ups of 29 and 30 s.
