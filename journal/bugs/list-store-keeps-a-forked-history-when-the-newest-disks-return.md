# A list node kept an abandoned history

## Found by

An independent test of the log, the mirror and refills in release 0.4.0, by a model.

## How it showed

A side took writes on old disks after a `vouch`, stopped, and got its newest disks back. Its list node had kept running. It lacked saved posts, and showed a deleted one and three that were in no log.

## Cause

Disks that are put back keep their lineage, and nothing else told a node that its memory was of another history.

## Fix

Control's state names a point of its log, with a fingerprint. A node that meets a new leader asks whether it has the last point at which the node served. If not, the node answers nothing, and restarts six seconds later.
Copies are also [checked against the log's checksums](row-copies-keep-a-lost-history.md), which covers a log that changes under an unchanged control.

The report's rule, to restart after any stop, misses a fork that never stopped, and restarts a list node for nothing when the right disks return.

A node used to exit and leave its restart to systemd, which a local cluster lacks. It now runs its own command again with `execv`. Clearing each role's memory in place would have had to be right for every cache.

Cost: one more call for each node at a change of control's leader. When control goes back in time, every node that has served restarts. A point that control has already deleted is taken to match, and only the checksums then guard the copies.

## Test

`PutBackTest.aListCopyOfAnAbandonedHistoryIsRebuilt`, for forks of three lengths with and without a stop, and `aListCopyNoticesALogThatChangesUnderIt`. All fail on 199fe28. `faults/old_disks/list_store_keeps_a_forked_history_when_the_newest_disks_return.py` passes.
