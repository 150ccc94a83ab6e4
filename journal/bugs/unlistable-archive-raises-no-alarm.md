The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

# A node archived nothing, and its gauge said that all was well

## Found by

The script `archive_down_blind_to_failed_uploads`, in a run of all of `faults/`. It passes on 0.9.2, so the unreleased fixes caused this.

## How it showed

The script's bucket could not list its objects. For 70 s no node tried to upload a file, 38 MiB stayed local under a limit of 16, and `feedshift_archive_down` was 0.

## Cause

A node's first claim now lists the archive, to look for an earlier release's probe. If that fails, the ownership stays unknown, and nothing is archived. The gauge relied on the probe to report such failures, but the probe lists nothing.

## Fix

The gauge is 1 whenever an obstacle keeps the ownership unknown. Archiving as a visitor was weighed, and left: every node that starts beside a down archive would then leave a visit's mark.

## Cost

A key without `ListBucket`, which the docs have always asked for, could archive in 0.9.2. It now raises the alert instead.

## Test

`ArchiveProbeTest.anArchiveThatTakesProbesIsDownWhileAnUnsettledClaimKeepsFilesFromIt` failed without the fix. `archive_that_cannot_be_listed_raises_no_alarm` shows it on real nodes.
The first script would now pass without one refused upload. So its bucket lists its objects, and it requires such a refusal.
