# Memory that was put back passed the restart proof

## Found by

An independent test of the journal's leads, by a model.

## How it showed

A machine got back an earlier disk together with its files in `/dev/shm`. It joined a member that had been cut off, and the two went on without ten saved events, and took a rival for one.

## Cause

The proof's mark went back with the disk, and the peer's receipt said nothing of when it was given.

## Fix

The peer remembers the stamp of the last request for its receipt. It refuses a proof with an older stamp, or from a machine whose clock has gone back. A proof that is over a minute old has lapsed.

That left a copy that is under a minute old, if the peer was cut off at the very moment of the copy. So a receipt now counts only with the replica's [pledge](../pledges.md) to ignore the third member. Whatever the replica has promised since the copy, it has then promised to the peer that answers.

A process that is resumed with its memory [cannot be told from a paused one](../lapsing-receipts.md#a-snapshot-with-memory), and the guarantees name that case.

## Cost

A time in each request for a receipt, and two in each survey. The pledge [costs availability](../pledges.md#what-it-costs) when two members fail close together.

## Test

`RestartProofTest.memoryThatIsPutBackWithItsDiskProvesNothing` and `aPledgedCopyOfMemoryLosesNoEntry`, and the scripts `snapshot_with_memory_forgets_saved_events` and `restored_restart_proof_forgets_saved_events`. `RestartModelTest` checks the rule, and the proof for what is left.
