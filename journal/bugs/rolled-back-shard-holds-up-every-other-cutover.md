# One rolled-back shard held up every other cutover

## Found by

An independent test of the move, by a model, on real processes.

## How it showed

One list node of a pair was down, and one verified shard was rolled back. The others stayed `ready`, with "cutover waits for the replays and digests" on row nodes that did nothing. By the code that lasted for an hour.

## Cause

The rollback keeps the row copies as witnesses for the absent list copy, with a verification that is wanted and has no cut. The trial took that for digests that were about to begin, and the throttle took it for background work.

## Fix

`Shard.awaitsDigests` leaves witnesses out until their comparison has a cut. The trial and the throttle both ask it.

## Cost

None.

## Test

`ShadowReadsTest.aShardThatIsRolledBackBesideADeadListNodeHoldsUpNoCutover`, and the script `rolled_back_shard_holds_up_every_other_cutover`.
