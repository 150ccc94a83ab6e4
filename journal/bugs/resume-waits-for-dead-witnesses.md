# `resume --wait` waited for the dead witnesses of a rollback

## Found by

An independent test of the core, by a model. No release has the bug.

## How it showed

After a rollback beside dead row nodes, every shard was `idle`. `migrate resume --wait` then waited 20 times its patience, and exited with 4.

## Cause

[Such a rollback keeps the row copies](wrong-list-copy-serves-on.md) for a comparison. The status showed that as a verification under way, which a `resume` waits for.

## Fix

An `idle` shard shows no verification. Its `detail` still says why it keeps its row copies.

## Test

`ServingListCopyTest.aShardThatWaitsForWitnessesShowsNoVerificationToWaitFor`, and `faults/verification/resume_waits_for_the_dead_witnesses_of_a_rollback.py`.
