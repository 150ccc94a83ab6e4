# A list node could not rebuild one large shard

## Found by

An independent test of the stores, by a model.

## How it showed

A node with one shard that filled 78% of it gave up every replay with `memory is short`.

## Cause

A run asked for 40 free bytes for each key, since a growing index leaves its outgrown buckets as garbage. The index itself takes about 13.

## Fix

An empty index gets its full size before the append, so it outgrows few buckets, and the run asks for 16 bytes a key. A first try asked for 28 with pages under 64 KiB, which still refused a node at 90%. The figure now follows the size of a bucket.

## Test

`HoldsAgainTest.aSingleShardThatNearlyFillsItsNodeIsRebuilt` fails on 0.4.0. `faults/stores/list_node_cannot_rebuild.py` passes.
