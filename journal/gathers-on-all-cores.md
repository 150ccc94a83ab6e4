# Pages that gather, on a row node that is short of memory

Current.

## The problem

A trial with 0.9.3 grew one row node to four times its memory of 512 MiB. Pages from the hot set held, with a p99 under 10 ms. Wholly gathered pages did not: 300 a second had a p99 of 21 to 66 ms, and 1,100 a second took seconds.
The second figure was as bad with all data in memory, because a gateway's one connection filled one network thread. And the kernel once killed the node.

`bench node` now measures both on one node. It reads through a single connection, and `--row-memory-mb` puts the node in a cgroup.
The runs below used `--only row --share 1 --fraction 0.1 --seconds 8`: 1,655 MB of data, and the 3,333 gathers a second of a row node at full scale. They shared a busy machine and its disk. None had a wrong answer.

## One connection, one thread

| option | verdict |
| --- | --- |
| several connections from each gateway | Not built. Calls would share fewer packets, all the time, and packets are most of a page's cost |
| every gather on a pool | Not built. It adds two wake-ups to each, also on an idle node |
| **a pool for a caller's gathers once they fill a third of its thread** | Chosen. An idle node does as before. Feed rows stay on the thread, and wait behind about a millisecond of gathers at most |

The pool is that of the disk readers, whose threads have the normal priority. The network thread still checks the fence, so a gather that has come before its cut waits as before.

| all in memory | without | with the hand-over |
| --- | --- | --- |
| pages a second through one connection, two runs | 16,200, 21,300 | 22,000, 23,700 |
| CPU for a page at the usual rate, µs | 842, 1,020 | 836, 758 |

The gain is smaller than we expected. These gathers have about 60 keys, and take under 0.1 ms. The thread stays 88% busy with its third of them, the feed rows, and TLS for all the answers.
A node with a whole copy gets gathers of 200 keys, and should gain more. That was not measured.

## The node that was killed

With a limit of 512 MiB and a heap of 256, the kernel killed the node in its backfill in two runs of two. The node had left Java 128 MiB, and given half of the rest to its cache.
Java took about 190: 41 of class metadata, 21 of code, 12 for the collector, 15 of buffers, and up to 60 for the optimizing compiler, which the C library then keeps.

A node now leaves 200. It survived three runs of three at that limit, with at most 485 MiB. That costs a small node 36 MiB of cache, and a large one 54.
A node whose stated heap and cache leave less could have been refused, but such files start today. It runs with the serial collector and without the optimizing compiler instead.

## What a cold gather costs

At that limit the node has 28 MiB of cache and about 30 of page cache, for data of 3.2 times its memory.

| run | CPU for a gather, ms | p99 at 3,333 a second, ms | most a second |
| --- | --- | --- | --- |
| without the hand-over | 1.4 | 106 | 4,290 |
| with it, just before that | 1.5 | 548 | 3,740 |
| with it, alone | 1.1 | 25 | 5,230 |

So the hand-over gives nothing here, where nearly every gather goes to the disk readers anyway. The runs differ more than the variants do.
**That rate is near the node's limit, and only the best run kept 30 ms.** At a cost of 0.2 ms in memory, cold reads are five to seven times as dear.

A gather of about 60 keys made 255 reads that copied 1 MB, of which 108 KB came from the disk. So we gave the node 640 MiB, for a cache of 60 and data of 2.5 times its memory:

| memory, cache | reads for a gather | KB copied | CPU, ms | p99, ms | most a second |
| --- | --- | --- | --- | --- | --- |
| 512 MiB, 28 | 255 | 1,080 | 1.1 | 25 | 5,230 |
| 640 MiB, 60 | 82 | 28 | 0.7 | **3** | 9,850 |

We infer that the cliff is where the files' filters and block indexes no longer fit the cache. Each lookup then reads a summary of 8 KB from every file. Here they took between 28 and 60 MiB, or 1.8 to 3.8% of the data.
With a heap of half the memory, data of four times that memory then needs a node of 0.6 to 1 GiB or more, since Java's 200 MiB are fixed. That is arithmetic. No run had four times the memory on such a node.
