# Where a move spends its cores on separate machines

## The question

In the last full run, a log node spent about 25 CPU-s on a partition that takes 6 on one machine, and a content shard's build took 56 to 99 s where one machine needs 12.
What do separate machines add: their disks, their first touch of memory, or their network? Only a profile on them can say. Six row nodes a side are the fewest that use relays and split shards as the full scale does.

## The answer

They add no single cost. Release 0.7.0 ran on 130 cores, with 0.15 of the data and three eighths of the events' rate, and moved in 75 s. Nine nodes had async-profiler attached.

| work | where its samples were |
| --- | --- |
| a row node's builds | the first pass 39%, home feeds 28%, the join of follows 19%, filling the cache 5%. Calls to the disk were 9%, within those |
| its background threads in the fetch | the first touch of the cache's memory 61%, the spool 23%, headers 11% |
| a log node's scans | sorting and writing counters 26%, dealing out the events 26%, reading 15% |
| a list digest | waiting for memory 23 to 35%, adding up a feed's links 14 to 31%, copying blocks to the heap 20% |
| a log node, while the history loads | new followers' earlier posts 39%, over half of it in reading the directory's files |

While the history loaded, log nodes were 2.0 of 3 cores busy and list nodes 1.3 to 2.2 of 4, so no machine was full. The load was not made faster.

## The second question

With each node's share as at full scale, does a row node of three cores sort its changes as fast as they arrive, within its disk and its heap? Do two list digests harm pages, and does the fetch end sooner when followers share it?
One machine has neither the memory nor the separate cores for that. The east runs the new code and the west release 0.7.0, at two fifths of the data, the rates and the machines.

## Its answer

Half of the row nodes kept up, and none lacked disk or heap. The east, at b03ffba8, moved in 133 s and the west in 159. No answer of 5.1M was wrong, and no read failed. [The entry on the move](../move-pipeline.md#sorting-while-the-changes-arrive) has the stages.

Each side had five log and six row machines of three cores, and four list machines of four. Pages ran at three tenths of the full rate. The full scale will be slower than this:
each row node sorts two and a half times as many headers there, a log node has a seventh more to send, and the slowest of fifteen row nodes sets the time.
