# A pause hung a second move's rollback

## Found by

An independent test of second moves, by a model.

## How it showed

One target node was down, and the move was paused during a rollback after `finish`. The shards stayed `rolling_back`, and one node made 364 digests in 25 s.

## Cause

A paused shard with a barred copy was verified without the source, even if that copy was dead. The rollback needed a comparison with the source, and so asked again for ever.

## Fix

A pause leaves the source out only for a barred copy that is built and can take part, and never in a rollback. It costs nothing.

## Test

`SecondMoveTest.aPauseDoesNotHoldARollbackBesideADeadNode`, and `faults/reshard/pause_hangs_a_second_moves_rollback.py`.
