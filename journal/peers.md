# Measuring against the peers

Current for the method. [The manual's page](../docs/peers.md) has the figures that stand.

The goal was ratios that someone who likes Redis, Cassandra or RocksDB would accept. So each doubt
went the peer's way, and every page that any side returned was compared with a model.
[docs/peers.md](../docs/peers.md) has the method and the current figures.

Every run here shared its eight cores with other work. The machine's load was between 45 and 480 in the
trials, and the same setting moved by 30% and more between runs, so small differences below mean little.
Rates are per CPU-second.

## Making the peers quicker

**RocksDB.** I did not try a key for each entry: packed feeds need one put or merge for a feed and one
get for a page, which can only be less work on feeds of this length.

| 20.6M entries | bulk | fan-out | pages | bytes |
| --- | --- | --- | --- | --- |
| half live: universal compaction, two runs | 14.5M, 15.0M | 255,000, 281,000 | 1,200 | 41.3 |
| half live: leveled | 15.2M | 279,000 | 1,260 | 41.3 |
| half live: leveled, Zstandard | 4.8M | 211,000 | 1,780 | 30.1 |
| half live: the row engine, cold and then warm | 11.3M, 46.9M | 969,000, 1,880,000 | 3,840, 4,160 | 11.6 |
| a fifth live: leveled, skip-list memtable | 12.2M | 219,000 | 1,230 | 40.6 |
| a fifth live: leveled, hashed memtable (kept) | 21.4M | 320,000 | 1,660 | 40.8 |
| a fifth live: the row engine, cold | 15.7M | 811,000 | 2,610 | 11.3 |

I expected universal compaction to win on writes. It did not, and I dropped it. The first of these runs
was killed when the machine ran out of memory, which is why the comparison's heaps now have limits.

**Redis and Cassandra**, on 10.3M entries, both settings at the same time:

| | first | second |
| --- | --- | --- |
| Redis: feeds as | listpacks (kept) | skip lists |
| Redis: pages | 12,000 | 7,970 |
| Redis: fan-out | 132,000 | 159,000 |
| Cassandra: batch, row cache | 250, none | 1,000, 2 GiB (kept) |
| the copy | 134,000 | 137,000 |
| Cassandra: fan-out | 72,700 | 78,100 |
| Cassandra: pages | 430 | 517 |
| Cassandra: pages with post rows only | 887 | 974 |

My first formula charged the copy all of Redis and the copier, while it spread our log nodes over three
replicas. That flattered us by a fifth, so both sides now spread their source over three.
I did not try writing SSTables offline and importing them.

A first run on 4.1M entries gave the row engine 0.19 of RocksDB's bulk rate. The load is too short there to
pay for the JIT compiler, whose time the meter counts.

## Our side

| 20.6M entries | move | fan-out | pages | with the gateway |
| --- | --- | --- | --- | --- |
| while the machine ran out of memory | 1.24M | 73,900 | failed: the row node went silent | |
| under a profiler | 1.53M | 335,000 | 2,870, 2,800, 2,900 | 1,630, 1,570, 1,610 |
| without the wait for the last flush | 1.27M | 429,000 | see below | |

The profile of a row node:

- **Move:** 31% is the JIT compiler. The rest is spread: feed rows 11%, counter sums 8%, the post
  directory 6%, digests 6%.
- **Fan-out:** 46% is the JIT compiler, since six seconds of traffic is all it gets. Merges take 19%,
  half of that in reading the directory to compare entries, and finding followers takes 14%.
- **Pages:** gets take 61%, sending the answer 17%, and the feed row only 8%. Within the gets, copying
  a block out of the mapping takes 19%, the block index 14%, and the filters 14%. Checksums take 2%.

Those three steps compute almost nothing, so I took them for cache misses, one after another, for each
run that holds the key. I tried a prefetch that takes each step for all of a shard's keys at once.
Alternating on one process:

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| with prefetch | 4,560 | 3,970 | 4,840 | 4,860 | 4,060 |
| without | 4,050 | 3,600 | 4,640 | 4,280 | 3,360 |

It won every pair, by 12% on average; I had guessed 35%. A shard has only about a dozen of a page's keys.
It is not in the product: it adds a second pass to every gather and closes little of the gap to Redis.
Redis finds a key with one hash lookup, and has a post's likes beside its body. To match it, a row node
would need fewer lookups, not quicker ones: one cell for a post and its counters, or a cache of summed counters.

## The first whole run

The last section has its figures. RocksDB's losing setting on each measure, three runs each: with Zstandard,
4.4M, 4.8M and 5.0M in bulk and 343,000, 316,000 and 343,000 in fan-out; with no compression, 1,830, 2,170 and
1,880 pages, and 40.8 bytes. The copy took 3.0 s of Redis, 12.4 s of the copier and 84 s of Cassandra.

The move had become dearer than in the trials above. In between, stores had begun to rehearse reads
before a cutover, which is the likely cause; I did not isolate it.

| CPU-seconds | entries moved | log | row | list | rate |
| --- | --- | --- | --- | --- | --- |
| trial, under a profiler | 16.5M | 7.0 | 21.6 | 3.8 | 1.53M |
| the whole run | 16.4M | 10.0 | 39.1 | 11.2 | 815,000 |
| again | 16.4M | 10.1 | 41.4 | 12.3 | 770,000 |
| three times the data | about 49M | 11.1 | 53.1 | 5.3 | 2.13M |

Three times the data cost 15% more CPU, so at the default size the move's ratio mostly measures fixed costs.
That last run gave 617,000 in fan-out, 2,720 pages, and 1,490 with the gateway.

## The second run, with the row cache

| | first: Feedshift | peer | second: Feedshift | peer |
| --- | --- | --- | --- | --- |
| backfill, against Cassandra | 815,000 | 184,000 | 852,000 | 180,000 |
| fan-out, against Cassandra | 396,000 | 58,000 | 447,000 | 69,200 |
| pages, against Cassandra | 3,530, 2,820, 3,460 | 366, 350, 368 | 5,220, 5,630, 5,150 | 388, 377, 367 |
| pages, against Cassandra with post rows only | the same | 806, 783, 871 | the same | 1,040, 932, 1,030 |
| pages, against Redis | the same | 13,000, 10,200, 10,200 | the same | 11,200, 12,600, 11,300 |
| pages with the gateway | 1,890, 1,690, 1,880 | | 2,420, 2,140, 1,950 | |
| engines: bulk | 12.4M, 33.4M, 34.8M | 16.5M, 17.4M, 16.7M | 13.9M, 51.4M, 47.0M | 14.9M, 21.6M, 21.4M |
| engines: fan-out | 1.25M, 1.84M, 2.38M | 345,000, 362,000, 375,000 | 1.29M, 2.45M, 2.91M | 443,000, 504,000, 383,000 |
| engines: pages | 6,130, 7,190, 7,540 | 1,890, 1,970, 1,770 | 8,040, 6,260, 12,600 | 2,450, 2,510, 2,480 |

The first had seed 872046, at a load of 40 to 90. The second came in two parts. The engines, Redis and Cassandra
ran at 5eba3a2, and then the cluster refused to start, because the comparison dropped the cluster's id when it
rewrote its file. That lost the count of wrong pages. The cluster ran 20 minutes later at b7e5838, on a quieter
machine, with the prefetch below built in but switched off. So some of the gain in pages may be the quiet.
Its move took 8.9 CPU-seconds of the log, 38.0 of the row nodes and 10.5 of the list node.

I tried the prefetch again, since segments are now cached and snapshots pooled. Alternating on one process:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| with prefetch | 4,240 | 3,980 | 4,010 | 4,480 | 4,390 | 4,880 | 4,610 |
| without | 5,270 | 4,940 | 5,450 | 4,730 | 5,370 | 5,410 | 3,620 |

It now loses six pairs of seven, and 12% over all seven. I did not adapt it to the cache: for a run in a file it still
touches the mapping, which a cached segment no longer reads. It is commit 4e3f41a, reverted by the next.

## After packing changes and batching lookups

The whole run at 1382c12 (20.6M entries, seed 151595, ten cores at a load of 9 to 30):

| | Feedshift | peer | ratio |
| --- | --- | --- | --- |
| backfill | 1,930,000 | 247,000 | 7.8 |
| fan-out | 592,000 | 85,600 | 6.9 |
| pages, against Cassandra | 7,210, 7,640, 7,380 | 469, 500, 484 | 15.2 |
| pages, against Redis | the same | 14,900, 16,100, 15,000 | 0.49 |
| engines: bulk | 15.1M, 58.7M, 82.2M | 17.5M, 27.9M, 27.9M | 2.1 |
| engines: fan-out | 1.56M, 2.98M, 3.81M | 550,000, 641,000, 637,000 | 4.7 |
| engines: pages | 10,900, 12,200, 13,000 | 3,040, 3,190, 2,710 | 4.0 |

The one before it (seed 5150, eight cores) gave 4.1 for
the backfill (934,000 against 230,000), 7.2 for fan-out, 11.6 and 0.36 for pages (4,460 against 384 and 12,400), and 2.1 for the engine.

**Part of the backfill's gain is a change of method.** The list node's network thread was busy throughout the move, with no
client: new gateways rehearse 24,000 pages once there are posts, and that ran into the meter. It happens with or without a
move, so the comparison now waits until the cluster is quiet. The row nodes' own rehearsal is still counted.

| Feedshift alone, seed 5150 | log | row | list | backfill | pages |
| --- | --- | --- | --- | --- | --- |
| 6df7f64, not waiting | 7.7 | 27.2 | 7.6 | 1.16M | 6,990, 7,140, 7,000 |
| waiting, with batched lookups | 4.0 | 27.0 | 1.8 | 1.49M | 5,930, 7,030, 8,460 |
| again, later | 4.8 | 24.6 | 2.0 | 1.57M | [5,780 to 7,810](cache-misses.md) |

So waiting is worth about 9 CPU-seconds, and without it the ratio of 7.8 would be near 5.7. In the first of these runs a
row node spent 2.8 s replaying and digesting, 3 s compiling, and about 2.5 s rehearsing and on its loop. Only the first
grows with the data, so I expected the goal to be met at `box` size.

Redis rose by a fifth too, so some of the gain in pages is the machine's. Nine tenths of a page's time in Java is the gather, which finds
each of about 150 keys in two or three runs. Matching Redis still needs fewer lookups.

## At `box` size

102.6M entries, seed 63002, at 12cea88. The parts ran two at a time, each on six cores of its own.

**Feedshift's first attempt failed.** The comparison gave its cluster 16 GiB at any size, and the list node ran out of its 1,517 MiB
near the end of the load. The cluster now grows with the data, to 36 GiB here (4f09d92).

Cassandra's first run met a busier machine than Feedshift's move did, so I ran both again.

| | first: Feedshift | peer | second: Feedshift | peer |
| --- | --- | --- | --- | --- |
| the machine's load while measured | 7 to 15 | 14 to 73 | 6 to 13 | 5 to 30 |
| backfill, against Cassandra | 4,230,000 | 320,000 | 4,430,000 | 304,000 |
| its CPU-seconds: log, row, list; Redis, copier, Cassandra | 10.9, 40.7, 6.5 | 14.7, 30.6, 241 | 10.4, 39.3, 5.7 | 14.6, 33.0, 255 |
| row nodes' CPU-seconds during the mock moves | 82 | | 76 | |
| backfill with those | 1,760,000 | | 1,870,000 | |
| fan-out, against Cassandra | 739,000 | 66,700 | 747,000 | 80,200 |
| fan-out, against Redis | the same | 144,000 | the same | 154,000 |
| pages, against Cassandra | 4,240, 4,320, 4,270 | 362, 365, 392 | 4,710, 4,790, 4,710 | 444, 389, 374 |
| pages, against Cassandra with post rows only | the same | 911, 971, 1,030 | the same | 862, 1,020, 932 |
| pages, against Redis | the same | 12,800, 12,900, 9,110 | the same | 13,100, 13,300, 14,400 |
| pages with the gateway | 1,990, 2,360, 2,220 | | 2,340, 2,440, 2,460 | |

The engines ran once, with the usual three repeats. The row engine gave 43.9M, 67.3M and 78.9M in bulk, 2.42M, 2.67M and 3.00M in fan-out, 6,920, 6,010 and 6,150 pages, and 11.1 bytes.
RocksDB's better settings gave 24.4M, 25.8M and 23.2M; 285,000, 310,000 and 302,000; 1,740, 2,020 and 1,970; and 29.5. Its losing settings gave 6.20M, 6.28M and 5.84M
in bulk and 255,000, 252,000 and 247,000 in fan-out with Zstandard, and 1,740, 1,820 and 1,680 pages and 40.7 bytes without.

**The backfill meets its goal only if the mock moves are left out**: 13.2 without them, and 5.5 with them. The meter starts once the cluster is quiet,
and they had ended two minutes before. Counting them is harsh in one way: they ran beside the load, at a load of 40 to 73, and the count
has all else that the nodes did meanwhile. In the failed attempt, whose heaps were too small for mock moves, that was 14 CPU-seconds
over as long a time. Leaving them out is unfair in another, since Cassandra compiles on the meter. They cost more than the move itself: their
purpose is a short, quiet move, not less work. I have no run of this size without them.

**Pages got dearer with size**: a row node's rate fell by about 40% from the run at a fifth, and Redis's by a tenth. The row engine alone fell by half, and RocksDB by a third.
A row node's heap grew only from 910 MiB to 2 GiB for five times the data, so less of it can be cached. I did not isolate that.

## Release 0.2.0

[Entries stand alone](standalone-entries.md), the mock moves are gone, and the ratios count every warm-up. One whole run at 7430786 had
20.6M entries, seed 125525 and eight cores, which other work shared. None of 1,861,812 pages was wrong.

| | the machine's load | Feedshift | peer | ratio | at 1382c12, same size, no warm-ups |
| --- | --- | --- | --- | --- | --- |
| backfill | about 40 to 83 for us, and 22 to 33 for the copy | 527,000 | 159,000 | 3.31 | |
| the same, without the warm-up | | 827,000 | | 5.19 | 7.8 |
| fan-out, against Cassandra | | 307,000 | 53,100 | 5.78 | 6.9 |
| pages, against Cassandra | about 22 to 57 for us, and 19 to 29 for the peers | 6,200 | 262 | 23.6 | |
| their warm rounds | | 7,190, 7,200, 7,160 | 298, 280, 275 | 25.7 | 15.2 |
| pages, against Redis | | 6,200 | 10,600 | 0.587 | |
| their warm rounds | | the same | 11,700, 9,580, 10,900 | 0.661 | 0.49 |
| engines: bulk | 30 to 107 | 10.2M, 35.0M, 25.3M | 13.5M, 14.9M, 17.9M | 1.19 | 2.1 |
| engines: fan-out | | 914,000, 1.39M, 1.54M | 333,000, 317,000, 336,000 | 3.71 | 4.7 |
| engines: pages | | 3,070, 8,750, 7,760 | 1,330, 1,460, 1,400 | 3.77 | 4.0 |
| engines: bytes | | 26.4 | 29.2 | 1.10 | |

| CPU-seconds | row nodes before it | log and control | row | list |
| --- | --- | --- | --- | --- |
| the move, in 11.9 s | 33.9 | 10.6 | 46.3 | 2.8 |
| fan-out, in 8.4 s | | 8.8 | 31.4 | |

The copy took 3.4 s of Redis, 17.0 s of the copier and 96.4 s of Cassandra. With the gateway, warm rounds gave 2,880, 2,720 and 2,710 pages.
RocksDB's losing settings gave 5.10M, 4.48M and 4.50M in bulk with Zstandard, and 337,000, 324,000 and 323,000 in fan-out, 1,040, 1,150 and 1,230 pages
and 40.8 bytes without.

**Writing got dearer.** The peers' rates fell by 27 to 42% from 1382c12, which is the machine. Our warm backfill fell by 57% and our fan-out by 48%.
The likely causes are entries four times as large, a log that scans a backfill twice, and the post directory's work on the log. I did not isolate them,
and our move met a busier machine than the copy did.

**The warm-up is over a third of the backfill's cost,** though row nodes no longer prepare for a move. It is all that three of them used from their start,
through a load of 91 s and the wait for quiet. I did not profile it.

**Pages held their rate** while the peers' fell, so those ratios rose. Part of that may be luck with the load: Cassandra's 280 is its lowest figure here, and
against its best, 517, our 6,200 is 12 times.

## Release 0.12.0 at `box`

This is one run of da425fc3, with 102.3M entries and seed 771204. That commit is main with [some trials' switches](runs/box-runs-of-0.12.0.md#the-third-copys-rate), all of them off.
Feedshift ran alone on eight cores for nine minutes, in which the machine lost 159 CPU-s to its host. The servers and the engines then ran side by side on eight cores each, for 14 minutes, and it lost 85. No page was wrong.

**The backfill's meter had to be mended first.** It stopped at the cutover, and the rate was for three copies. Since 0.11.0, a large move on one machine has only two by then, so the ratio would have flattered us. It now runs until `finish` has ended. No published figure had this fault.

| | Feedshift | peer | ratio |
| --- | --- | --- | --- |
| backfill, and the same without the warm-up | 1,170,000, 1,450,000 | 180,000 | 6.5, 8.1 |
| fan-out, against Cassandra and Redis | 438,000 | 61,000, 106,000 | 7.2, 4.1 |
| pages, against Cassandra: all, and the warm rounds | 3,910; 5,840, 4,810, 4,930 | 196; 250, 229, 197 | 20; 22 |
| against Cassandra with post rows only | the same | 594; 615, 615, 640 | 6.6; 8.0 |
| against Redis | the same | 9,740; 6,410, 6,560, 9,010 | 0.40; 0.75 |
| pages with the gateway | 2,380; 2,500, 2,790, 3,130 | | |
| engines: bulk | 23.6M, 56.8M, 46.5M | 17.2M, 17.7M, 18.1M | 2.08 |
| engines: fan-out | 1.03M, 1.20M, 1.58M | 248,000, 257,000, 261,000 | 4.83 |
| engines: pages, against Zstandard | 2,600, 3,080, 3,130 | 1,060, 903, 1,230 | 2.79 |
| engines: bytes, against Zstandard | 26.5 | 29.5 | 1.11 |

| CPU-seconds | row nodes before it | log and control | row | list |
| --- | --- | --- | --- | --- |
| the move, with a cutover after 40 s | 40.3 | 27.4 | 123 | 18.1 |
| fan-out, in 32 s | | 32.0 | 109 | |

The copy took 22.1 s of Redis, 56.4 s of the copier and 428 s of Cassandra. RocksDB's losing settings gave 3.73M, 3.83M and 3.85M in bulk and 180,000, 184,000 and 210,000 in fan-out with Zstandard, and 835, 1,080 and 1,080 pages and 40.8 bytes without.

- **All four goals against the servers are missed.** The worst is pages against Redis. Redis's warm rounds were slower than its first 25 s, for a reason that I do not know, so 0.40 is the figure to trust.
- Cassandra's rates are 17 to 50% below those of [the first runs at this size](#at-box-size), so this machine was slower. Our warm backfill fell by two thirds, and its row nodes use three times the CPU. Entries have since come to [stand alone](standalone-entries.md), and a third copy is verified by itself. I did not isolate either.
- Redis was Debian's 7.0.15 this time, and 8.8.0 before.
- **Nothing was done about the worst ratio.** The row engine by itself reads under a third as many pages as Redis, so no change to the node's loop or its messages can close the gap. It still takes fewer lookups for a page.
- The engines' rows are still not equal, as the goals ask.
