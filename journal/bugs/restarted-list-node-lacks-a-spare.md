# A restarted list node left a shard without its spare

## Found by

An independent test of the move, by a model.

## How it showed

The data took 40% of the room, and every shard had two copies. After one list node's restart, one shard had no spare, and its reads failed when the other node died.

## Cause

A spare was kept up to 90% of the room, but built only up to 75%. So the promised 45% held only until a node's first restart.

## Fix

Both limits are 90%. The gap was meant to keep a spare from being built and dropped in turn. But a dropped spare counts with the size that it had then, and the wait after a drop doubles.

## Cost

A node that starts just under 90% may replay a spare that it soon drops.

## Test

`SpareListCopiesTest.aNodeBuildsAllTheSparesThatItWouldKeep` fails without the fix, as does the script `restarted_list_node_leaves_a_shard_without_its_spare`.
