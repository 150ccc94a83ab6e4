# Old disks that restarted together took in a newest one

## Found by

An independent test of [an earlier fix](lagging-newest-disk-first-keeps-the-side-down.md), by a model, on real processes.

## How it showed

A side had stopped on old disks, and the first newest disk to return had fallen behind. The two members on old disks restarted together, and it joined them. The other two newest disks then stayed out, and the side needed a refill.

## Cause

A replica knew only in memory that it had been in the stopped group. After a restart it looked like a newest disk.
The simulation showed more ways than the script: a restart of one old member was enough in some orders, and control had the same fault.

## Fix

A replica that follows or leads during a stop writes the mark `in-stopped-group`, and removes it once its data is out of doubt. Its answers to a survey carry the mark.

- A replica without the mark keeps out of a group of marked members, and does not count one of them as the second newest disk.
- A marked replica joins without that wait. Otherwise a stopped side that restarts could lose its majority, and could not be a refill's source.
- A mark counts for nothing once an unmarked member is in Raft, since the stop may have ended while its node was down.

The rule for which log and term a replica must adopt is unchanged. The mark only decides when it enters.

Cost: one more file and one more field, both of which older releases ignore. If a side restarts during a stop with one marked, one unmarked and one empty disk, the group waits for a second newest disk or a refill.

## Test

`ReturnOrderTest.norFromOneWhoseMembersRestartTogether` and `theSideGoesOnWhateverRestartsInBetween`. Of their 34 cases, 18 fail without the fix. `faults/old_disks/old_disks_that_restart_take_in_a_newest_one.py` shows it on real processes.
