The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

# A side that was refilled after the upgrade counted as a copy

## Found by

An independent test of the unreleased fixes for 0.9.3, by a model.

## How it showed

A cluster of 0.9.0 lost its west, and its east was upgraded. The west was then refilled on empty disks. Its log nodes took themselves for a copy, and a purge waited until an operator deleted the claims. Nothing was lost.

## Cause

[The fix for copies of an earlier release](copy-of-a-cluster-acts-on-the-original.md) caused it. Any folder that was made after the last old probe counted as a copy, and owners abroad had no say in a side's first claim.

## Fix

A node on an empty disk makes its side's first claim if two owners abroad renew their claims in the same archive, and the earlier release has not probed in its side's name for 75 seconds.

A side with an archive of its own still needs the operator, on purpose. Its nodes see exactly what they would see in a copy whose east was given another archive, and whose west was refilled on the stopped original's. Taking the east's word there would let a purge destroy the original's posts.

## Test

`CopiedClusterTest.aSideThatIsRefilledOnNewDisksAfterTheUpgradeClaimsByTheOthersWord` fails without the fix. The script is `side_refilled_after_the_upgrade_counts_as_a_copy`.
