# The source of a second move could not be verified

## Found by

[The fault runs of 0.9.0](../runs/faults-of-0.9.0.md).

## How it showed

After a second move was rolled back, `migrate verify --wait` said that the shards have no row copies, and verified nothing.

## Cause

Control gave `verify` only to the move's target, which has no copies after a rollback.

## Fix

While all target shards are idle, the command goes to the source's shards, and `migrate verify --wait` follows those. No format changed.

## Test

`SecondMoveTest.theSourceIsVerifiedWhileTheTargetIsIdle`, `MigrationStatusTest.aVerificationFollowsTheSourceWhileTheTargetIsIdle`, and `faults/reshard/source_of_a_second_move_cannot_be_verified.py`.
