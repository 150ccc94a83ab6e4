# A split inside one data center stops the other's reads

## Found by

An independent test of the core, by a model.

## How it showed

The west was cut in two, with control's majority in one half and some partitions' majorities in the other. Both halves took writes. The east, which had no fault, gave 503 to every read.

## Cause

Any answer with a cut counted as a successful pull. The west went on making cuts for the partitions that could report, so the sides never counted as parted. The east's gateways waited for saved events that entered no cut.

## Fix

A pull succeeds only if the newest known cut holds, in every partition, what had been mirrored at the last success. The mirror has the same rule for its events. The east then serves with `Feedshift-Behind`, and paces what follows as a catch-up. It changes no message.

## Test

`PartialOutageTest.theSidesArePartedWhileTheOthersCutsLeaveOutAPartition`, and `faults/links/split_inside_one_side_stops_the_other_sides_reads.py`.
