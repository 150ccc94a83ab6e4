# Four likes gave a false mismatch after a reshard

## Found by

An independent test of the optional views in release 0.9.0, by a model. The case of the totals was found by reading every hash of an id.

## How it showed

One user liked posts whose likers share a row. The next comparison of the two row stores found a mismatch among right copies, and all reads got 503.

## Cause

Owners in one shard share a cell of states, and a digest hashed the whole cell. So the sums of two shardings differed.

The view `graph` had a kindred fault. A restaurant's id could be chosen so that a post's facts for its author and for its restaurant had one key. One of the two totals then lacked the post.
The first guess was that this too depends on the sharding, but a test of that passed on 18468e4a: such ids are always in one shard.

## Fix

A digest hashes each owner's state as if it were a cell. A cell with one owner keeps its hash, so copies on 0.9.0 still agree with newer ones unless such likes exist.
A post's second key among the facts is changed if it would equal the first. A copy that has already applied such a post keeps its wrong total until it is rebuilt.

## Test

The two small cases of `ChosenIdsTest`, which fail on 18468e4a. `faults/reshard/two_likes_stop_a_resharded_data_center.py` passes.
