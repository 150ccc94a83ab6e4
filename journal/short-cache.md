# A short cache where every page gathers

Current, since release 0.12.0. It goes on from [pages that gather](gathers-on-all-cores.md). **The aim, a p99 under 30 ms with data of four times the memory, is not shown.**

## The problem

A short cache kept the counters' hash indexes first, then the follows, and the posts last. That suits gateways with hot sets, whose pages seldom reach a row node. Without them, every page gathers.

By arithmetic, a full-scale node with 12 GB of data and 3 GiB of memory has about 930 MB of cache, and these wishes:

| table | MB | file reads a second that it saves |
| --- | --- | --- |
| filters and block indexes | 250 | several for each lookup |
| counters: as hash indexes, or as the files' blocks | 720, or 270 | 90,000 |
| the posts of first pages | 570 | 33,000 |
| follows | 1,850 | 45,000 |

So the counters' indexes filled the cache, and no post was in it.

## The change

Where the gateways have no hot sets, the order is now the counters' blocks, the posts from the newest on, the follows, and last the counters' indexes. A cache that holds everything answers as before, and takes about 4% more.

## The run

`bench node --only row --fraction 0.15 --share 1 --row-memory-mb 1040` ran both orders side by side, once, with 3,333 gathers a second. The data was 2.2 GB. That is only twice the memory, but Java's fixed part then leaves the same share of the data for both caches as on the node above. No answer was wrong.

| 30,000 gathers | old order | new order |
| --- | --- | --- |
| MB read from the disk: after the build, after live traffic, after an eviction | 502, 628, 615 | 378, 438, 445 |
| CPU-s of the disk readers in the same phases | 14.1, 15.6, 15.7 | 12.1, 12.6, 12.9 |
| CPU-s of the network threads | 8.3, 10.7, 11.5 | 11.9, 10.8, 10.1 |
| MB read for 24 s of live events | 664 | 670 |
| p99 after the eviction, ms | 55 | 179 |

So gathers read over a quarter less from the disk, for about the same CPU. Both miss the 30 ms, and the new order by more. But the two read one after the other on an overloaded machine, so I cannot say which is quicker. Neither node was killed.

## What is left

- A post's index has a slot for every post of the file, though a short cache holds only the newest. Those slots are a quarter of the posts' share.
- Live events look up followers at 75,000 a second on such a node, and no short cache holds those.
