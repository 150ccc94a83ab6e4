The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

# A claim on an empty mount point carried over to the mounted archive

## Found by

An independent test of the fixes for 0.9.3, by a model.

## How it showed

An upgrade was rehearsed on copies of a 0.9.0 cluster's folders, while the original ran on. The copy started before the archive was mounted, and claimed the empty folder.
After the mount it claimed the original's archive too, and its purge destroyed all 10 of the original's posts.

## Cause

An owner that found no claim under its name made one without asking whether it was the owner of that archive.
A saved stamp also spared a node the watch for an earlier release, wherever the stamp had been used.

## Fix

- Ownership holds only for the archive identity in which it was won. In another, the node is judged as if it had just started.
- A stamp, or a saved refusal, spares a node the watch only in its own archive. A moved or remounted archive counts as the same one, since the node's objects among its claims name the former identity.
- The watch starts again when the identity changes.

Comparing only the present identity was dropped. It would have taken a sound cluster for a copy, after a move of its archive that kept the files' times.

## What it costs

A new cluster whose archive is mounted late archives nothing until its next probe, for up to a minute.
If an archive from before 0.9.2 changes its inode and loses its claims before the nodes look again, they watch for 75 seconds as after an upgrade. Copied folders may then need a second deletion of the claims.

## What is left

These come from reading.

- A bucket keeps its identity while it hides its objects, so a node that has never held a claim takes it for a new one.
- A stamp that release 0.9.2 saved holds for every archive.
- For up to 10 seconds after a mount, a node still tells its peers that it is an owner. They believe it only if the original made its first claim after the copy had claimed the empty folder.

## Test

`HiddenArchiveTest.aClaimOnTheEmptyFolderDoesNotHoldInAnEarlierReleasesArchive` and `aStampFromTheEmptyFolderExcusesNothingAfterARestart` fail without the fix.
The script is `copy_that_starts_unmounted_claims_an_earlier_releases_archive`.
