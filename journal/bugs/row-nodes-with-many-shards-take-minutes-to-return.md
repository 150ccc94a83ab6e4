# Row nodes with many shards took minutes to return after a crash

## Found by

An independent test past the system's limits, by a model, on real processes.

## How it showed

With 256 shards on each row node, reads failed for one to five minutes after a crash. A node made up to 22,000 builds.

## Cause

Each copy is saved at a moment of its own. The hindmost replayed to the next, the two to the third, and so on, with a build of each at every step. Each new file also paid for [the cache's search](short-cache-keeps-an-idle-row-node-busy.md).

## Fix

If that way would take over 256 builds, the two neighbours with the fewest copies join first. For 256 copies at different positions, the builds fall from 32,896 to under 1,536.

One fetch with one build for each copy would be cheaper still. But a step's copies share its sorted posts, so each would get posts from before its own position.

## Cost

Such a node reads the end of the log up to five times, where it read it once. Nothing changes up to 23 shards on a node.

## Test

`ApplyRangeTest`, which counts builds. The script `row_nodes_with_many_shards_take_minutes_to_return` failed in its set-up twice, on busy cores, so the time of a restart was not measured with this change.
