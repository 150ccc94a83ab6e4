# A dead shard ended the watchers of all other shards

## Found by

An independent test of earlier leads, by a model.

## How it showed

One of two list nodes died, with no spare copies. All 25 watchers of the other node's users ended too, although their plain reads got 200.

## Cause

Watchers share reads, and a read that failed ended all of its watchers.

## Fix

After a shared read has failed, each of its watchers gets a read of its own, and ends only if that fails too.

## Cost

One read for each watcher of a failed batch, which is what opening them again had cost.

## Test

`WatcherScenariosTest.aDeadShardEndsOnlyItsOwnWatchers`, and the script `dead_shard_ends_other_shards_watchers`.
