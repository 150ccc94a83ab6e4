# Many partitions ended log nodes

## Found by

An independent test on real processes, by a model.

## How it showed

With 32 partitions and heaps of 192 MiB, log nodes ended with `OutOfMemoryError` after 144 MB of plain posts. There was no fault.

## Cause

Raft kept a 32nd of the whole heap of committed entries for each group, so 32 groups took all of it.
The known issues took this for a rare failure of a fixed bug. It had never been fixed, and a second run failed at the same point.

The same mistake was in two more places. A rejoining replica copied a 32nd of the heap at a time for each group, and each group read 2 MiB of its own log at a time.

## Fix

Up to eight groups of a node keep these sizes, and more share as much as eight have.

Some costs of a replica do not shrink with its share: Raft's ring of 440 KB, the newest entry of up to 1 MiB, and the least sizes of its queues. So a log node's heap is at least 6 MiB for each partition that it holds.
That is the proportion of the scripts, whose log nodes now end with about 95 of 192 MiB in use. No run had more than 32 partitions.

Cost: with many partitions, a slow follower leaves Raft sooner to copy from a peer. None did in the scripts. A node with too small a `heap_mb` for its partitions takes more memory than that.

## Test

Both tests of `ManyGroupsTest` fail without the fix. `SmallNodesTest.aLogNodeHasAHeapThatHoldsItsPartitions` covers the least heap.
`faults/replicas/many_partitions_end_log_nodes.py` showed the bug. `many_partitions_end_a_log_node_that_returns.py` adds entries of 1 MB and a node that copies all partitions at once.
