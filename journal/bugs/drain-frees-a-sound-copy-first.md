# A drain freed a sound copy before the new one was built

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

One of eight content nodes died and was drained, which took four teams down to three. A shard had only two live copies for the whole replay.

## Cause

The first step of a rebalance kept only the nodes that had a seat or were to get one, and the fourth seat was gone at once.

## Fix

It keeps every verified copy until the newcomers are seated.

## Test

`SplitClusterTest.aDrainThatEndsATeam...` drains each content node in turn. A first version drained only one, and passed without the fix. Three of the six fail on 199fe28. `faults/stores/drain_frees_a_sound_copy_first.py` passes.
