# A rebalance ends early after a change of leader

This bug is open.

## Found by

An independent test of [the fix for added seats](rebalance-leaves-a-content-shard-with-two-copies.md) on real processes, by a model.

## How it showed

A rebalance added a seat to a content shard, the new node died, and the control nodes restarted in turn. The shard went from `blocked` to `relocating: false`, with its seat still empty, in two runs of two.

## Cause

Only control's leader remembers that a shard has gained seats, in `Relocation.growing`.

## Fix

None was tried. It needs a field in control's records. No copy is freed meanwhile, and a drain never counts an empty seat.

## Test

`faults/rebalance_wait_ends_early_after_a_change_of_leader.py` is expected to fail.
