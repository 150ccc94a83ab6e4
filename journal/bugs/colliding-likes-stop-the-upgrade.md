Outdated: see [what old releases leave behind](../old-totals-and-old-tops.md).

# Four likes made the upgrade stop all reads

## Found by

An independent test of the operator's tools, by a model.

## How it showed

In a moved cluster of 0.9.0, one user had liked four posts whose likers share a row. The list node was upgraded first, and its digest barred all row copies. `nodes restart` then refused to go on.

## Cause

A fix of 0.9.1 changed the hash of such cells, and digests of both releases were compared number by number.

## Fix

List nodes go first, so the control that judges is the old one, and a rule in today's control cannot help. A store node now computes both forms in one scan, and reports the one of its control leader's release.
Today's control [compares those buckets only among current copies](old-totals-fail-every-reshard.md), which covers the rest of the upgrade.
`nodes restart` no longer lets old nodes hold up the upgrade of a store node that nobody reads. So a cluster that is stuck between 0.9.0 and 0.9.1 can go on to this release.

The cost is a second hash of each cell of a switch's state, and a last field in control's orders. Control of 0.9.1 still takes such a digest from a store node of 0.9.0 for a mismatch.

## Test

`ChosenIdsTest.controlOfEachReleaseGetsTheDigestInItsOwnForm`, `faults/stores/colliding_likes_stop_reads_in_the_upgrade.py` and `faults/verification/upgrade_cannot_go_on_after_a_list_node_has_barred_the_old_rows.py`.
