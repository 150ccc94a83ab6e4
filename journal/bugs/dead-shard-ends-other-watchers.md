# A dead shard ended the watchers of all other shards

## Found by

An independent test of earlier leads, by a model.

## How it showed

One of two list nodes died, with no spare copies. All 25 watchers of the other node's users ended too, although their plain reads got 200.

## Cause

Watchers share reads, and a read that failed ended all of its watchers.

## Fix

A failed read ends those of its watchers that have a subject on a shard with no live copy. The others wait for their next turn. They end at the third failure in a row, or at once if control names no such shard. A second chance in that case was tried, and made watchers end too late in an outage of control.

The first fix gave each watcher of a failed read one of its own. An independent test, by a model, broke that with 1,500 and 6,000 watchers. Those reads filled the gateway's slots, so up to all of the sound watchers ended, and 5 to 50 pages of the sound node failed. The present fix makes no further read.

## Cost

The other watchers miss two to three seconds of changes when a shard dies. If control has not named the shard within a read's two seconds, they all end, as before.

## Test

`WatcherScenariosTest.aDeadShardEndsOnlyItsOwnWatchersAndFailsNoOtherRead`. The scripts are `dead_shard_ends_other_shards_watchers` and `dead_shard_still_ends_thousands_of_other_watchers`.
