# Live events: outlines of followers, and a memtable

Current.

## The problem

At 300,000 events a second, a copy of the data cost the row nodes of 0.6.1 about 3.3 cores, and the list nodes 2.7. An estimate of the least work gives 0.28.
That load makes reads wait for a core, and bounds a catch-up and an import. A profile showed three large parts on a row node:

- A post's fan-out asked every run's filter for the author's followers, then a file's index, and then copied, checked and searched a block.
- Each cell of a live step was merged several times in memory before its flush.
- A shard of content kept three files, so it rewrote and indexed each cell many times, and more often the longer it ran.

## The result

| CPU-ms for a second of traffic, three runs each | 0.6.1 | now | ratio of the medians |
| --- | --- | --- | --- |
| row shard of feeds | 71, 76, 79 | 34, 38, 38 | 0.50 |
| row shard of content | 92, 111, 119 | 47, 60, 61 | 0.54 |
| **row copy: 24 and 8 of those, in cores** | **2.71** | **1.39** | **0.51** |
| list shard of feeds | 57, 57, 67 | 39, 46, 49 | 0.82 |
| list shard of content | 55, 56, 69 | 42, 49, 51 | 0.88 |
| **list copy, in cores** | **1.81** | **1.51** | **0.83** |

| the second half of an hour, at a quarter of the size, one run each | 0.6.1 | now | ratio |
| --- | --- | --- | --- |
| row shard of feeds | 23.4 | 9.8 | 0.42 |
| row shard of content | 35.7 | 17.8 | 0.50 |
| **row copy, in cores** | **0.85** | **0.38** | **0.45** |

**The aim of a third is missed, and that of a half is met only by the shards' own work.** These figures leave out a node's fetching, its bookkeeping and the collector.
An earlier profile put those at 0.35 to 0.57 cores for a copy, and they have hardly changed. With them, I estimate that a row copy costs 0.55 to 0.6 of what it did.

The digests were equal in old and new code in every run that took one, and in both stores. No checked feed differed from the reference model.

| a read, in µs | 0.6.1 | now |
| --- | --- | --- |
| a feed's row | 45, 48, 51 | 46, 50, 53 |
| a shard's gather for two pages | 53, 57, 61 | 48, 56, 59 |
| a feed's row, after the hour | 42 | 36 |
| a gather, after the hour | 39 | **48** |

The last line may be a real loss, from five files that all have most users' counters. It is one run, and the old code had the cores to itself for part of it.

### On a real node

`bench node --only row --against` 0.6.1 ran twice, with `--fraction 0.125 --share 0.5`, on the same three cores. No answer of 13 million was wrong.

| against 0.6.1 | 20,000 pages | 80,000 pages |
| --- | --- | --- |
| live events: workers, background threads and the collector | 0.56 | 0.60 |
| live events: the node's loop, which fetches | 0.98 | 0.97 |
| live events: the whole node | 0.69 | 0.73 |
| the build | 0.99 | 1.05 |
| first pages | 0.63 | 0.85 |
| pages after the live traffic | **1.24** | **1.11** |
| the same with an empty page cache | **1.23** | 1.03 |

That node has a sixteenth of a real one's events and all of its calls, so the loop's 0.04 cores weigh far more than they would. A full-size node did not fit the disk that I had.
Pages after live traffic cost more CPU in both runs. In the shorter one the compiler was still at work. If a full-scale run without the gateways' hot set confirms the loss,
four files of content should end it, for about 0.05 cores of each copy. That is interpolated between three and five.

### How one shard was measured

One thread applied 240 s of the standard workload's cuts to one full-size shard, with its flushes and compactions and with no network. The first minute was not counted, and the list store got half as long.
The tool read the thread's CPU time, and played the flush timer itself. Old and new code ran side by side on three cores of an AMD EPYC machine, whose other 29 were overloaded.
Equal runs differ by up to 30%, so trust only large differences. The tool is not fit for the product, and is only in the history, at 66de8b64.

## Each change by itself

These are medians of three runs, in CPU-ms a second. They come from the same series as the first table.
From the third line on, a new file also fills the cache from the blocks that its writer has kept, which was built for the move. I did not measure that by itself.

| change | row feeds | row content | a gather, µs |
| --- | --- | --- | --- |
| 0.6.1 | 76 | 111 | 57 |
| small changes: batched look-ups of blocks, sixteen memory runs for feeds, one sort of a step's counters, indexes sized while a file is written | 43 | 88 | 58 |
| outlines, in the place of the first two of those | **40** | | |
| five files of content, with the last two and no memtable | | **70** | 63 |
| the memtable, with three files of content | 38 | **72** | **43** |
| all | 38 | 60 | 56 |

The list store's gain is from three small changes. It sums short blocks without cursors, touches recycled blocks in batches before it writes them, and reads short rows of followers directly.
On another machine, each alone took a shard of feeds from 70 to 58, from 61 to 50, and from 58 to 52.

### Outlines

The cache held each file's blocks of follows. It now holds a hash index from an author to an *outline*: each follower's id, whether the pair follows, and its time to within four seconds.
That takes about 390 MB for a full-size shard, where the blocks took about 430. Both are computed from the counts, not measured.

A new follow or unfollow needs only to know that it is later than the stored one. If the two are within the same four seconds, or come out of order, the pair's cell is read from its run.
The same goes for rows of 4,096 followers or more in a shard. Those reads go to the page cache or the disk, where they used to hit the node's cache.

| weighed | why not |
| --- | --- |
| one table for the whole shard, changed in place | It saves only the probes of the small files, and those are not the cost: see the bitmap below. It would need its own growth, budget and first fill. An index for each file gives way by degrees with the rest of the cache |
| whole cells in the index | A quarter more memory than the blocks, which a short cache would take from the posts |
| ids without times | Every unfollow would read the disk, inside a step |

A catch-up used to scan all follows once it had many authors to look up. It now asks the outlines, if the cache has them all.
An author with 16 pairs or fewer cannot have a shared row, so that look-up is gone for most posts.

### The memtable

Small runs go into a log of records with a hash index. A counter's record holds its sum since the last flush, and a feed's record only that step's entries.
Each record links to its key's previous one, and a version is just an address in the log. So readers take no lock, and there is no undo log.
The files' format has not changed, and a restart still replays from the last flush.

It pays for content: memory merges of 21 ms become an append of 10, and a gather asks one index in the place of four runs. That saving is what buys five files.

**For feeds it gains little.** An append of 6 ms and a flush of 9 replace merges of 11 and a flush of 4. A merge reads in order, where the memtable misses the processor's cache twice for each append, and twice more in the flush.
Sixteen memory runs with outlines did about as well in a short run, and worse in the hour, with 12.7 against 9.8. So one design serves all shards.

It takes two to three times the memory of merged runs, and got that much more, since a memtable that flushes twice as often loses its gain in compactions. The log's stores keep their merged runs: I did not measure them with it.

## What failed

| tried | result |
| --- | --- |
| outlines, first version | No gain over the batched blocks. It checked the cache's stamp for each key, searched crowded slots in each small file, and still asked every filter for shared rows |
| a bitmap of hashes before each small file's slots | 4.1 ms against 3.5. The time is the large file's misses, at over 100 ns each even in batches |
| reading a step's posts from an array, and not touching them ahead | Within the noise |
| the memtable with half its present memory, blocks for each step, and three files | Content cost 113 ms, against 117. The flushes were small, and compactions made up for what it saved |
| its first flush timer | A flush for memory was followed by a tiny one for time, so compactions came twice as often. The first now counts as the second |
| seven files of content | 16 ms less than five, and 11 µs more for each gather |
| ten files of feeds | 6 ms less than seven, but a page would read three more blocks, which may be cold |

**One bug got as far as a test cluster.** A memtable's cursor sums a row's parts as it reaches the row, which can be from within the merge of the row before. Both merges used the thread's one `RowSum`.
The engine's own tests missed it, since their merger has no state. `DerivationTest` caught it, once it ran a store with a memtable, and on real nodes it ended a side's three row nodes within a minute.

## A read's wait for a core

A store node's workers apply cuts for milliseconds at a time, at the priority of the network threads. In a model on three cores, three workers were busy for a quarter of every 100 ms, and three readers woke at random for 150 µs of work.

| the workers | a read's p99, ms | a step's median, ms |
| --- | --- | --- |
| as they were | 2.5 to 2.7 | 32 to 33 |
| with long turns, which should let any waking thread take the core | 2.6 to 2.8 | 32 |
| also at a niceness of 5 | **0.72, 0.77** | 34 |
| at 10 | 0.60, 0.67 | 34 |
| at 19 | 0.64, 0.67 | 34 |

I had expected the long turns to be enough. They changed nothing, perhaps because a reader that has just run is not yet owed the core again.
Workers now run at 5, which still leaves them three times the share of a compaction. That held only for a store node with a machine of its own, and [now holds on a large shared one too](heavy-cuts.md).
**This was measured only in the model, not on a cluster.**

Both hand-overs of a read remain. A cold read goes to a disk reader, so that the network thread never waits for the disk.
The injected latency has a thread because a selector waits in whole milliseconds, and a real deployment has neither that latency nor that thread.

## What is left

| part of a row copy | cores | what might help |
| --- | --- | --- |
| flushes and compactions of feeds | 0.40 | Their cost goes by row and part, at about 150 ns each, and not by byte. Longer between flushes, for more memory |
| flushes, compactions and indexes of content | 0.33 | One table of whole counters for the shard, so that files could be many and need no index |
| finding followers | 0.20 | Twelve shards of feeds in the place of 24 would halve it |
| making feed rows, and appending them | 0.30 | Keep a reference to the step's post, and encode it only at the flush |
| summing and appending content | 0.15 | Raise counters without sorting them first |

The list store still writes a new block for every change of a counter.
