# The row store caches whole segments, and a backfill leaves old posts in a run of their own

No longer current. [Memory-budget](memory-budget.md) replaced it, and [file-indexes](file-indexes.md) replaced that.

## The problem

The engine began with no cache of its own: it mapped its files and trusted the page cache. Two things broke that.

- With the machines' 8 MiB read-ahead, a cold mapped read cost 2.9 ms. With `MADV_RANDOM` it costs 60 us,
  but then a cold page of 200 keys is 200 faults.
- Fan-out reads a follower row for each post in each shard: about 150,000 reads a second on a full-scale row
  node. Those cannot go to disk at all.

## First try: counters, follows, then bodies, in 42% of a 10 GiB heap

Commit 6c67d0e, first full-scale run. A row node held 10.6 GB in 16 shards, with 4.8 GB of page cache. The
cache was about used up by counters and follows, so bodies came from disk, and shards cut over while their
neighbours were still being read back for verification. The network threads sat in page faults, pages took
0.5 to 2.5 s, and reads failed with 503. No answer was wrong, but the row store could not carry the load.

## Second try: newest first, in 72% of a larger heap

- The heap is 80% of the machine, and 72% of it is resident data, less the post directory's share.
- Counters and follows are cached whole. Bodies and feeds are cached newest run first.
- Bodies are keyed by author, so recent ones are spread over every block of a run, and a block cache would
  have to hold them all. So a backfill that will not fit ends its first range at 86% of the log. The rest
  joins the catch-up, which had to happen anyway, and becomes a small run that holds what first pages show.
- The directory stays on the heap during a replay, which reads it at random, and is mapped afterwards.
- A node reports no digest until all of its digests are done, so no cutover lands on a busy disk.

A cached segment is verified once and read in place, which also saves the copy and the checksum of each read.

## What the second full-scale run corrected

At 5eba3a2 the row heaps filled during verification, and pages took 1 to 3 s. A digest pins its snapshot for
a minute or more, and files that a merge had replaced meanwhile stayed cached beside their successors. Now a
replaced file leaves the cache at once, and the resident part is 63%, since ZGC needs the room.

The same run spent about 130 s catching up with the log after its first range, because each post's fan-out
read follower rows from a cold disk. Follows are now cached from the start of the catch-up.

## Third try: old bodies apart, in one range

Run 4 was the first in which the row store carried the full load, with a page p99 of 37 to 48 ms in the median second.
Each node read 7,000 to 9,000 cold blocks a second, on its network threads. Most were bodies: a first page reaches back
about a quarter of all posts, and next pages further, but the cached run had only the newest 14%.

| option | result |
| --- | --- |
| end the first range at 60% of the log, with 74% of the heap resident (run 5) | All 18 row nodes ran out of heap. The relay still held a twelfth of it, the files' indexes were not counted, and ZGC rounded segments of 4 to 16 MB up to 2 MiB, which lost 1.2 GB. At 68%: 4,200 to 6,100 cold reads. Nodes began the second range at different times, so relays shared little of it and the log derived it several times |
| one range, which writes the older half of the bodies as a run of its own (run 6, 1c9aa81) | Chosen. 3,500 to 4,500 cold reads, and the move fell from 224 to 164 s, together with [cheaper replay](README.md). Follows, counters and feeds are now in one run, not two |
| a cache of single cells | Not built. It would hold just what is hot, but filling it on demand means 55,000 misses a second at the cutover |
| follows without their times and ids in the cache | Not built. It would free about 1.2 GB on each node, for a quarter more disk. Follows are half of the cache, and the reason that a smaller heap does not work |

The two runs are appended together, so that no restart finds bodies that are ahead of the saved position.

Segments are now 1 MiB, the budget counts the indexes, and the relay shrinks when copies turn live. With 75% resident the
heap is at 81 to 84% after a collection. The budget was also worked out only once, while the directory's indexes grow by
about 1 GB an hour at peak, so every row node would have run out of heap in time. It now follows them.

## Cold reads stay on the network threads

I expected a deep page's dozens of cold reads to make the p99, by holding up the calls behind it. In 3c4cb02 a read tries memory
alone, and starts again on a pool of disk readers at its first cold block. In run 6, round 4, the west's row nodes changed
between the two ways every 8 s under the full load.

| pages | with the pool | on the network threads |
| --- | --- | --- |
| over 15 ms | 2.4, 6.8, 5.9% | 5.7, 5.7, 5.0% |
| over 20 ms | 0.2, 1.5, 1.0% | 1.7, 0.9, 0.8% |

That is no gain, and a cold gather does its first half twice, so the pool left the tree. These disks answer in about
0.1 ms. On disks ten times slower it would probably win, which I did not measure.

## What this means for the benchmark

Evicting the files from the page cache does not empty this cache, as it would not empty any database's own. At
full scale most feeds, the old bodies and half of the directory are then cold.
