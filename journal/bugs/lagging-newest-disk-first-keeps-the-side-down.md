# A newest disk that had fallen behind kept the other two out

## Found by

An independent test of the core, by a model, on real processes.

## How it showed

A log node was down while the other two saved three events. The side then started on old disks and stopped. Its newest disks came back one by one, that node's first, and the side stayed down.

## Cause

On a stopped side, a restarted replica [takes no events](newest-disks-leave-control-without-a-leader.md) from the running group. It did take the entry with which a leader begins its term, so that a plain restart would not cost the group its majority.
That entry was committed in the place of the three events, and the two complete disks then saw another history.

## Fix

On a stopped side, a restarted replica joins only when the group needs it: another member has restarted too, and holds no more than it does. Of two newest disks, the fuller has every committed entry.

Refusing just those entries would not do. A replica that lacks none would still join, and the next election would commit one. Letting a later rejoin take such entries back would have meant undoing a commit.

An independent test of that fix, by a model, found that an empty disk counted as the second of the two. It no longer does, since the lost disk may have been the fuller.

Cost: on a stopped side, any restarted replica stays out until it is needed or the stop ends.

The same test found [one more way](old-disks-that-restart-take-in-a-newest-one.md).

## Test

`ReturnOrderTest.oneThatHadFallenBehindTakesNothingFromAGroupThatStoppedAtOnce`, of whose four orders three fail without the fix, and `oneThatHadFallenBehindIsNotTheFullerOfTwoBesideAnEmptyDisk`. `faults/old_disks/lagging_newest_disk_first_keeps_the_side_down.py` passes.
