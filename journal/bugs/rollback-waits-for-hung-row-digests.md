# A rollback waited for ever for row digests that hung

## Found by

An independent test of the core, by a model. No release has the bug.

## How it showed

After `finish`, every file read hung on all three row nodes. A rollback rebuilt its list copies, and was still comparing them after 134 s. Release 0.5.0 rolls back in 2 s, with no comparison.

## Cause

Control gives up on a digest once its node has taken no background step for 50 s. The start of any background task counted as a step, and each shard starts a flush about every 20 s. A trace of the nodes' reports showed that. The 50 s also grew with a lower `migrate limit`.

## Fix

The start of a flush or a merge is no step. The 50 s hold at any limit, since a paced digest still takes a step about every second.

Such a rollback takes 50 s longer than in 0.5.0. A shorter wait would let a slow but sound row store cost the comparison. The merges of a copy that serves nothing still count once they run, so they can hide a hang before a cutover.

## Test

`faults/move/rollback_waits_for_hung_row_digests.py` fails without the first change, and `ArbiterTest.digestsThatHangHoldARollbackForAMinuteAtAnyLimit` without the second.
