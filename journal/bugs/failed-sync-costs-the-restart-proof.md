# A failed sync cost a leader its restart proof

## Found by

An independent test of clients' records under faults, by a model.

## How it showed

One log machine was dead. The leader's syncs failed for two seconds, and its process was restarted before it had rejoined. The data center then waited for an operator, although the disk was sound again.

## Cause

A leader marks an entry in its proof before the sync. After a failed sync the log drops that entry, but the mark stayed, so the disk looked old.

## Fix

When a failure takes a replica out of Raft, its mark goes back to the last synced entry. It has promised no later one, since a leader counts its own copy only after the sync.

## Cost

None.

## Test

`RestartProofTest.aLeaderKeepsItsProofWhenAFailedSyncCostsItsLastEntries`, and the script `failed_sync_costs_the_restart_proof`.
