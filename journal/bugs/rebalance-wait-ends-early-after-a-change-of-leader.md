# A rebalance ends early after a change of leader

## Found by

An independent test of [the fix for added seats](rebalance-leaves-a-content-shard-with-two-copies.md) on real processes, by a model.

## How it showed

A rebalance added a seat to a content shard, the new node died, and the control nodes restarted in turn. The shard went from `blocked` to `relocating: false`, with its seat still empty, in two runs of two.

## Cause

Only control's leader remembered that a shard had gained seats.

## Fix

Control's records and checkpoints now list such shards in a last field, which earlier releases skip. It cannot be derived, since a repair also has a seat without a verified copy.

## Test

`SplitClusterTest.aRebalanceThatOnlyAddsSeatsOutlastsItsLeader`, and `faults/stores/rebalance_wait_ends_early_after_a_change_of_leader.py`.
