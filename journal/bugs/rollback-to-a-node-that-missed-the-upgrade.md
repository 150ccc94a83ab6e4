Outdated: nodes now run only beside release 0.9.3 or later, and [one cluster version](../cluster-version.md) has replaced this check.

# A rollback to a node that had missed the upgrade stopped all reads

## Found by

An independent test of upgrades, by a model.

## How it showed

A list node of 0.8.0 was switched off while the cluster was upgraded and a view was enabled. It was then started for a rollback. Every shard reported a mismatch, and all reads of the data center got 503.

## Cause

That release knows no views, so its digests lack their buckets. Control took that for different data, and row copies never outvote a list copy.

## Fix

A copy whose digest is shorter than a sibling's at the same cut counts as stuck. It is left out of verifications, no rollback or cutover counts on it, and the status says to upgrade its node. That ends when the copy is built or opened again.
In 0.9.1 control learned of it only from a comparison, so a rollback with no live row copy still handed such a node the reads, and those of the view failed.

Since 0.9.2 a store node's report has a list of builds, perhaps an empty one, whenever it holds a view. A list copy gets the reads only if its node has sent that list, or the copy has passed a verification.
No format changed. The cost is that a list node of 0.9.0 or 0.9.1 must also be upgraded for a rollback with no live row copy, in a cluster with views. The status says so.

## Test

`ArbiterTest.aListNodeThatKnowsNoViewsHoldsUpOnlyTheRollback`, `ArbiterTest.aRollbackWithNoLiveRowCopyWaitsForAListNodeThatKnowsTheViews`, and `faults/move/rollback_to_a_list_node_that_missed_the_upgrade_stops_all_reads.py`.
