# Many partitions of small events ended log nodes

## Found by

An independent test of [the earlier fix](many-partitions-end-log-nodes.md) on real processes, by a model.

## How it showed

With 32 partitions and heaps of 192 MiB, log nodes ended with `OutOfMemoryError` after 1.06 million likes, in two runs of two. There was no fault. With 8 partitions they did not.

## Cause

Each partition sized its batch of new identities by the node's whole heap. That made a table of 3 MiB, and a second one while the first was saved.
Actors are spread evenly, so all partitions got there together. The earlier fix had looked only at Raft's buffers, and its scripts wrote few, large events.

## Fix

A batch is sized by the partition's share of the heap, so that all partitions' batches fit even when each is as far behind as it may be.
The other uses of the whole heap in the log were read again. They are caches of the node, or last for one call.

Cost: a node with under 48 MiB of heap for each partition makes more, smaller runs of identities. The script's import took about as long for each event as before.

## Test

`faults/replicas/many_partitions_of_small_events_end_log_nodes.py` fails without the fix, and passed with it on four cores of its own.
A try before that shared its cores with another cluster. No node ended, but writes stood still for a minute, so it failed.
No quicker test shows the bug, which needs a real heap.
