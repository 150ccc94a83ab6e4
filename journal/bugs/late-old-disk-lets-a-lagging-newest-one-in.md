# An old disk that never joined the stopped group lets a lagging newest one in

## Found by

An independent test of the operator's tools, by a model, on real processes.

## How it showed

A side started on old disks and stopped. One node was a moment late, and was kept out. The first newest disk to return had fallen behind, and joined the abandoned history. The two complete disks then stayed out, and the side stayed down.
Their logs name the way out, an empty disk for the odd one. No event is lost.

## Cause

A restarted replica joins a stopped group if it is the fuller of two that may be on newest disks. The late old disk has never been in the group, so it lacks [the mark](old-disks-that-restart-take-in-a-newest-one.md), and counts as the other of the two.
It can be the very same as a newest disk that had fallen behind. If the two are equal, whichever asks first joins, so the outcome is a race.

## Fix

During a stop, every log replica asks how far the other side's mirror reaches, and its status says if its whole log is shorter. A restarted replica does not join such a member, unless its own log is at least as late. A majority would be of no use there, since the stop would not end. The status gained a last field.

In 0.9.1 this needed the link, and a member that had run on since the stop. Since 0.9.2, control's state says in a new last field how many events each partition needs, and a member's mark says at which entry its log was short.

Two other ways were considered, and not built.

- Never joining a marked member. A group that has lost nothing would then lack a majority when two of its nodes change disks for another group's sake, and the stop ends only on every partition's report.
- Marking a disk that was up when the stop began. That would mark a complete newest disk too, and miss a node that starts later.

## Test

`PutBackTest.aLateOldDiskLetsNoLaggingNewestOneIn` and `faults/old_disks/late_old_disk_lets_a_lagging_newest_one_in.py`.
`LateOldDiskTest` has the cut link and the restarted member.
