Outdated: nodes now run only beside release 0.9.3 or later, and [one cluster version](../cluster-version.md) has replaced this check.

# A store node that had missed the upgrade misread erased texts

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A list node of 0.9.0 was off while the cluster was upgraded, and a review of six bytes was erased. It was then started for a rollback. Every shard reported a mismatch, and all reads got 503.

## Cause

The log begins to cover short texts without the word of stopped nodes that hold nothing, and nothing kept such a node out later. Release 0.9.0 reads a packed head as another event. A fix of 0.9.1 caused this.

## Fix

Control refuses the reports of a store node of 0.9.0 or earlier once a log replica covers short texts. The node gets no plan and no cut, so it builds, serves and witnesses nothing, whichever procedure wants it. The status says to upgrade it.
A drained log node could come back in the same way, so the holder of a seat gives it to no release before 0.9.2.

Leaving the copy out of verifications would not have been enough, since a list copy may serve without one. Refusing every earlier release would have stopped the rolling upgrade.
The cost is a last field in a store's report and in `raft.ask-holder`. A new leader takes the reports of an earlier release one round trip later. A drain of a log node must end before the upgrade.

Not done: barred row copies still do not serve again just because the list node that differed is stopped, since that copy may be the right one.

A log machine that was *replaced* by one with release 0.9.0 still got in, since its empty folder has no label. Since 0.9.3, a replica answers no survey of a release that cannot read its log, and without both peers' answers that node copies nothing and does not vote (`OutdatedLogNodes`).
The same rule covers seats and refills. The calls for a survey and for a seat have a new last field.

## Test

`OutdatedStoresTest`, `ShortTextsTest.aLogMachineWithAnEarlierReleaseEntersOnlyIfItCanReadTheLog`, `SeatMovesTest.aNodeThatMissedTheUpgradeGetsNoSeat`, and `faults/erasure/erased_short_review_stops_all_reads_in_a_rollback_to_an_old_list_node.py`.
