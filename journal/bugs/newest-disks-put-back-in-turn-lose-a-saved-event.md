# Newest disks that were put back in turn erased a saved event

## Found by

An independent test of the log, the mirror and refills in release 0.4.0, by a model.

## How it showed

A side stopped on old disks, and its newest ones were put back one node at a time. A partition with one entry since the old copy lost that entry on all three.

## Cause

The stopped group had begun a later term. A returning replica does not know that its last entry is committed, so it took it for a deposed leader's and cut it off. Entries were also matched by term alone, though a group that has gone back uses its terms again.

## Fix

A replica cannot tell the two cases apart, so there are two guards.

- It stays out while the group's user is in doubt: the side has stopped or waits, or control has not confirmed the log's length. Once all three are back they agree, and the offsets stay.
- Otherwise it writes the entries' home events to a file before it cuts them off, and sends them again as an ordinary write. That covers a setback which nothing has detected.

Entries are now compared by content, and a log that is longer than its leader's is cut in the same way.

Keeping the entries for a later refill alone was considered and not built. The side would have stopped again and needed a refill, or in an undetected setback would have gone on without the event.
Waiting whenever the source is in doubt could deadlock control, where two members may both have such a tail. So a replica waits only if the source has committed past that point.

Cost: a write that got no answer from a leader which was then killed can be saved when that node returns. The specification leaves its outcome open. An event whose identity has since got other content is not saved, and its file is kept.
The mirrored stream's entries and control's are not kept.

## Test

`PutBackTest.newestDisksThatReturnInTurnLoseNothing` in five orders, and `anEntryThatOnlyAReturningDiskHasIsSavedAgain`. All fail on 199fe28. One seed in eight now ends with `Mishap`, which draws the order. `faults/old_disks/newest_disks_put_back_in_turn_lose_a_saved_event.py` passes, with no refill.
