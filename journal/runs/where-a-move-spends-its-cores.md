# Where a move spends its cores on separate machines

## The question

In the last full run, a log node spent about 25 CPU-s on a partition that takes 6 on one machine, and a content shard's build took 56 to 99 s where one machine needs 12.
What do separate machines add: their disks, their first touch of memory, or their network? Only a profile on them can say. Six row nodes a side are the fewest that use relays and split shards as the full scale does.
