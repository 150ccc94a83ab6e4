# One cache outside the heap holds summaries and merged cells, and the page cache holds blocks

No longer current. Since 0.3.0, [each row file has a hash index](file-indexes.md), and reads do not fill the cache.

## The problem

A row node kept every filter and block index on its heap, and [cached whole segments](row-cache.md) there too. So memory
followed the data: 280 GB resident for 263 GB on disk at full scale, and heaps of 256 MB that ran out at 3M posts, again at each
restart. Cold reads were page faults on the network threads, one after another.

## What was measured

`MemoryBench` has a fiftieth of a full-size copy, which is 938 MiB, with the full-size mix of writes to reads. A page is a feed row
and 200 keys. Figures are for the second of two rounds of 60,000 pages. Its page cache is a **model** that drops the least recently
used 4 KiB page and counts reads. Linux protects pages that are used twice, so it may do better. Memory excludes the heap.

| memory | own cache, page cache (MiB) | the own cache holds | cell hits | disk reads a page | waits a page |
| --- | --- | --- | --- | --- | --- |
| a quarter | 30, 190 | summaries | | 22.9 | 2.9 |
| | 110, 110 | summaries and cells (chosen) | 71% | 23.7 | 2.1 |
| | 176, 44 | summaries and cells | 92% | 23.1 | 2.0 |
| a tenth | 20, 70 | summaries | | 147 | 4.0 |
| | 45, 45 | summaries and cells (chosen) | 26% | 154 | 2.8 |

I expected cells to save disk reads, since a counter takes 53 bytes where its page takes 4,096. They do not: counters are so
dense that their pages stay cached anyway, and a cell that was just read is in both caches. **The total decides the disk reads, and the
split decides the CPU.** A wait is one round of overlapped reads, so a disk that takes 1 ms adds 2 to 3 ms to a page, if it has the
throughput. At a tenth it needs 150 reads for each page, which at full rates is more than most disks give.

With ample memory and the real page cache, a page took 118 µs at 99% hits, and 1,463 µs without cached cells, mostly in system calls.
On a real disk, 200 cold keys took 3.0 and 3.7 ms as a batch, and 21 ms one by one. A cold read costs about 15 µs of CPU. All
timings are from a shared machine at a load of 20 to 125.

## Summaries: an own cache, or a mapping

The rows without cells above are what mapped files would give at best, with every summary staying resident. That is no fewer disk
reads, so I did not build the mapping, and other things decided:

- A thread cannot tell that a mapped page is missing without a system call for each probe, so a network thread could still block.
- A mapped filter is not verified when it comes back from the disk, and a damaged one hides data silently.
- An own cache evicts in the simulation, by the same code.

Blocks are read with `preadv2(RWF_NOWAIT)`, which says at once whether they are cold, and are not cached twice. Summaries went from
up to 250 KB to 8 KiB, so that one small read answers a key. What stays in memory for an open file is under 50 bytes for each of them. A
tree of directories would bound even that, at the price of two more cache misses in each probe.

## Keeping cells true

| option | result |
| --- | --- |
| A read adds the runs that are newer than the cached cell | Not built. It asks several filters on every hit. Merges soon put the cell's version inside a run, so the hottest counters would always be read afresh |
| An append writes a new entry for each cached cell that it changes (75cf122) | 29.5 disk reads a page at a quarter, and 69% hits: the new entries push out cells that reads want |
| It overwrites the cell, and moves the old value to a small ring (1cf1acd) | Chosen. 23.7 reads and 71% |
| A full cache admits large cells only by chance (2b3e22f) | 81% hits, but 25.3 reads. It would also add misses where memory is ample |

Keeping cells current costs an append about 0.3 µs for each cell. My first fill published its cell and then added the newer runs. A
test on real threads showed a reader taking that unfinished sum, so a fill now publishes last.

Making the batch's search of buckets free of branches changed nothing (134 and 131 µs a page), and was dropped.


## Misses in the identity index

Nearly every event is new, so a log leader mostly asks filters. Through the cache that got slower, and a bulk load on three nodes fell from
600,000 to 420,000 events a second. `Snapshot.screen` now asks one file about 64 keys at a time. CPU for one miss over seven files of 37M keys:

| filters | ns |
| --- | --- |
| on the heap, in 0.1.0 | 880 to 1,110 |
| in the cache, key by key | 1,090 to 1,520 |
| in the cache, in batches | 410 to 660 |

## Against RocksDB

`bench peers --only engines --seed 7`, for each CPU-second, in three runs each. The first run of each includes compiling.

| | 0.1.0 | the same rows through this cache, read key by key | entries that stand alone, read in batches (5e68c7e) |
| --- | --- | --- | --- |
| pages | 6,550, 8,000, 5,770 | 7,080, 7,020, 8,490 | 6,450, 8,510, 10,900 |
| fan-out, millions of entries | 1.13, 1.86, 1.81 | 0.98, 1.25, 2.04 | 1.47, 1.44, 2.18 |
| bulk load, millions of entries | 10, 39, 48 | 9, 40, 57 | 16, 37, 32 |
| the same three against RocksDB | 4.6, 5.0, 2.6 | 4.3, 3.5, 2.9 | 5.0, 4.2, 1.4 |
| bytes for each entry | 11.2 | 11.3 | 26.6 |

So leaving the heap cost little, but a page gained far less than I expected, and by no more than the runs differ. A profile puts over half
of a page in the loops that first touch its buckets and entries: on this virtual machine those misses hardly overlap.

## On real processes

A local cluster of 4.5 GiB, whose log and row nodes have 192 MiB of heap and 64 of cache, imported 200,000 reviews of 3 KB after `finish`.
No node died. From a tenth of them to all, a row node's disk went from 79 to 688 MiB and its resident memory from 340 to 346. A log node's went
from 59 to 596, and from 288 to 357, with 65 and 64 MiB of live heap.

## Bodies are not compressed

Since 0.11.0 [they are](row-bytes.md).

The benchmark's posts, with their random ids, in blocks of several sizes:

| block | Zstandard 1: size, time to expand | LZ4: size, time to expand |
| --- | --- | --- |
| 512 B | 84%, 2.7 µs | 98%, 0.4 µs |
| 4 KiB | 67%, 12.5 µs | 89%, 2.5 µs |
| 16 KiB | 62%, 31 µs | 82%, 8.2 µs |

Bodies are about 10 GB of a 57 GB copy. So Zstandard in 4 KiB blocks would save 6% of the disk, and nearly double the CPU of a cold
read. A trained dictionary might do better with small blocks; I did not try one.

## Deletes

Merges are chosen by size, and a delete is far smaller than the post that it cancels, so the two might never meet. Every ten flush
periods a store whose files have changed merges 64 sampled blocks' rows. If that shows a quarter to be garbage, it merges all its files.
Merging them on a timer would rewrite stores that have no deletes.
