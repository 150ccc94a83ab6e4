# An import outran one starved list node, whose reads then failed

## Found by

The [first full run with the hot set](../runs/first-trial-of-the-hot-set.md#the-failed-reads).

## How it showed

1,294 reads failed in the west in the first 10 s of traffic, with "no replica could serve the feed (timeout)". One list node lost over a core to its host, and had the only copies of two feed shards.
Its log shows that it lost its readiness 77 times during the history's load. Once that lasted 94 s, and the last time 51 s. All the while the load went on at full speed.

## Cause

Two rules did not fit together. Control slowed writers by the lag that nine shards in ten stay within, so that one sick machine stops nobody. The node's two shards were under a tenth of all, so it slowed nothing.
And the visible cut passes over a shard that trails by 2 s, so that the other shards stay fresh. That rule counts on writers having been slowed first.

The status gave the same figure for the lag, so the benchmark took the load for complete and began its traffic. Release 0.6.1 has both rules too. A cluster with one list node, or up to ten shards, cannot show the fault.

## Fix

Bulk writes follow the slowest shard, in either data center, and have nearly stopped before it is passed over. Live writes still go by nine shards in ten.
So an import now goes at the pace of the slowest machine that has a shard's only copy.

A list node that cannot follow even the live writes still fails its own shards' reads. The other choice is to refuse everyone's writes for its sake.

## Test

`SlowShardTest`. The fix has not been run on separate machines.
