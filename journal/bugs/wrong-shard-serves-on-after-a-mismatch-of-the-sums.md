# The wrong shard served on after a mismatch of the sums

## Found by

An independent test of second moves, by a model.

## How it showed

After a second move's cutover, one shard's copies were wrong alike, and one of them was slow. `verify` stopped the reads of the sound shard, while the wrong one served until the source had replayed the log.

## Cause

The first shard with a verdict freed the source. That spoiled the other shards' verifications, so they got no verdict and stayed verified.

## Fix

`Lockstep` gives the first verdict against the source to every shard that still waits for one, in the same record. The `Arbiter` counts the source's replay for all of them, or each shard would order its own.
All reads of the data center then stop until the log has decided, as the documents already said.

## Test

`SecondMoveTest.aMismatchOfTheSumsBarsEveryShardAtOnce`, and `faults/reshard/wrong_shard_serves_on_after_a_mismatch_of_the_sums.py`.
