# Where a move spends its cores on separate machines

## The question

In the last full run, a log node spent about 25 CPU-s on a partition that takes 6 on one machine, and a content shard's build took 56 to 99 s where one machine needs 12.
What do separate machines add: their disks, their first touch of memory, or their network? Only a profile on them can say. Six row nodes a side are the fewest that use relays and split shards as the full scale does.

## The second question

With each node's share as at full scale, does a row node of three cores sort its changes as fast as they arrive, within its disk and its heap? Do two list digests harm pages, and does the fetch end sooner when followers share it?
One machine has neither the memory nor the separate cores for that. The east runs the new code and the west release 0.7.0, at two fifths of the data, the rates and the machines.
