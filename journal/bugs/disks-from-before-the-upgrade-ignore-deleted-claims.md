The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

# Disks from before the upgrade ignored the deletion of the claims

## Found by

An independent test of the operator's tools, by a model.

## How it showed

Disks that were backed up under 0.9.0 were restored after the upgrade. The operator deleted the claims, as the purge advised, and the purge gave the same advice again. Only a second deletion worked.

## Cause

A folder that had never held a claim did not note that claims had refused it. Once they were gone, it judged itself by the earlier release's probe, which is never removed, and was older than the folder. Empty disks did the same.

## Fix

Such a folder now saves the stamp 1 when claims refuse it. From then on it acts as a former holder does: it makes a claim only when the claims are gone and the archive shows its own probe.
That stamp outbids no claim, so a copy still needs an operator to delete the original's claims.

## What is left

If the claims are deleted before such disks first start, the nodes see just what a copy of a cluster without claims sees. They refuse, and the purge asks for the deletion. So the manual says to start the nodes first.

## Test

`CopiedClusterTest.oneDeletionOfTheClaimsReleasesDisksFromBeforeTheUpgrade` fails without the fix. The script is `restored_disks_from_before_the_upgrade_ignore_deleted_claims`.
