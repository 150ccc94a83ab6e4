# Relays ran the row nodes out of heap

## Found by

An independent test of the move, by a model, on real processes.

## How it showed

With four row nodes, 32 partitions and heaps of 140 MiB, every row node ended with `OutOfMemoryError` six or seven times in 45 s, and the move stayed under 4%. Three row nodes moved the same data in 14 s.

## Cause

With over three row nodes, a replay fetched all partitions at once, since a node "takes only a part of each chunk". But of four nodes, two hold every shard. A relay holds whole chunks in any case, and counted one only once it was derived. The early catch-up likewise asked for a chunk of every partition while any of its budget was left.

## Fix

A chunk counts from the moment that it is asked for, as the node's share of 4 MiB until its size is known. That limits the partitions that go side by side, the chunks that are asked for ahead, and the early catch-up. A relay fetches only as many chunks at once as fit its budget, and the others wait their turn.

The first try counted every relayed chunk as 4 MiB, and let at least three through. Four cases of `RelaysTest`, whose chunks are tiny, became up to a fifth slower or sent 5% more. So a relay goes by the largest chunk that it has had, with a cap in case large ones follow.

## Cost

None where all partitions fit an eighth of the heap. Otherwise nodes may be at different partitions, and the log then sends some chunks twice.

## Test

`RelaysTest.relaysWithLittleMemoryFetchFewChunksAtOnce`, in which a relay with room for two chunks fetched nine before the fix, and the script `relays_run_row_nodes_out_of_heap`.
