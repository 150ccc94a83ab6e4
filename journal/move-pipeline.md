# A move that does less

Current, and unfinished. The move passes fewer bytes through the disk and ends its stages sooner, but [its pace](pace.md) still sets its time at `box`. **It takes about twice the floor of 60 s, and misses the ack ratio of 1.25.**

## The problem

Release 0.6.1 moved `box` in 133 to 216 s, where the floor is 60, and the full scale in 207 s. Three throttles had only traded that time against acknowledgements.

This is one `box` run of 0.6.1's code on a 32-core machine that had other work, in which the move took 341 s. The times are one eastern node's, and the CPU is summed from its threads once a second.

| stage | s | what held it |
| --- | --- | --- |
| fetch, 1,582 MB for each row node | 55 | the feedback from latency. The log's slices allow 12 s |
| build, in four waves of four shards | 95 | the same. Three waves took 11 to 17 s each. One took 52 s, while all six nodes' builders together used half a core |
| catch-up, two rounds | 18 | the same |
| list digests, 16 of about 2.3 s | 39 | one thread, at a third of its time |
| row digests, beside those | 55 | the feedback. Two waves took 6 s, and one 28 s |
| trial | 8 | it began only after the last digest |

The west took 100 s longer, because its control also backed off for the east's work. Row nodes wrote 20 GB and read 18 before the east's digests had ended, for copies of 3.1 GB each.
The ack p99 of five seconds reached 60 to 146 ms several times while spools were saved or deleted.

So two things were wrong. The feedback cannot tell the move's harm from anyone else's, and then it stands nearly still. And each byte passed the disk three to four times.

## What the disk allows

A C program ran 24 logs at 150 synced appends a second each, as `box` has, beside direct transfers. Each figure is from two runs of 1.5 s, on a virtio disk that others used too.

| beside the logs | MB/s | a sync's p50, ms | p99 |
| --- | --- | --- | --- |
| nothing | | 0.5, 0.7 | 1.5, 2.9 |
| **one writer of 256 KiB** | **825, 877** | **0.9, 0.8** | **2.9, 2.5** |
| one writer of 512 KiB | 968, 1,087 | 1.6, 1.4 | 5.4, 6.4 |
| one writer of 1 MiB | 891, 1,128 | 3.4, 1.7 | 10.6, 5.5 |
| two writers of 256 KiB | 892, 1,029 | 2.0, 1.7 | 7.5, 6.5 |
| six writers of 256 KiB, as 0.6.1's six nodes | 819, 1,177 | 7.0, 5.5 | 19.9, 17.1 |
| one reader of 256 KiB | 858, 887 | 1.0, 0.9 | 2.5, 4.6 |
| one reader of 1 MiB | 1,678, 1,487 | 1.7, 2.2 | 4.5, 6.9 |
| six readers of 256 KiB | 2,070, 931 | 3.0, 7.6 | 11.7, 22.9 |

**A deep queue buys almost no throughput, and costs the log seven times its sync.** Resting threads at random makes a deep queue rarer, but never rules it out.
Six copies are 20 GB. Writing them once and reading them once, one transfer at a time, would take 47 s here. [Beside a real cluster it took four times that](#runs-at-box).

## The changes

| change | its gain by itself |
| --- | --- |
| **A fetch that fits in memory is not saved** for its first minute, and the spool may take more of a large heap | by arithmetic, 3.2 GB less through each node's disk at `box`, and no spool to delete. A restart loses at most that minute |
| **The cache is filled from the blocks just written.** A writer keeps its hot tables on the heap, up to a limit | by arithmetic, 1.2 GB less read by each node at `box`, besides the 0.6 GB that sizing the indexes while writing saves. A digest still reads the disk |
| A list node digests one shard for every two cores after the first | three at once at `box`. A node of four cores stays at one, since two [once failed reads](early-digests.md) |
| The trial's share rises beside the last third of a node's digests | 6 s of 7.75, in control's test. The copies are still judged only after their digests |
| Builds and digests report their progress | a build's progress used to stand still until a whole shard was done |

## Runs at `box`

Two commits took turns on a fresh 32-core machine, with a warm-up of 15 s, a baseline of 20 s, 5 s after the move, and a final check of 1,000 random feeds. No run had a wrong answer or a failed call.
Both had the shorter fetch, the cache's fill from written blocks and three list digests. Neither had the overlapped trial. Release 0.6.1 did not run beside them, and took 155 to 193 s in an earlier series.

| pace | move, s | ack ratio | page p99, worst 10 s | fetch, build, digests, s |
| --- | --- | --- | --- | --- |
| 0.6.1's feedback | 143, 142, 163 | 1.33, 1.19, 1.28 | 17.2, 13.6, 15.7 | 23 to 39, 37 to 80, 35 to 46 |
| no feedback; one transfer of 512 KiB on the whole machine, by a file lock; builders at `SCHED_IDLE` (136213cc) | 228, 247, 246 | 1.09, 1.32, 1.19 | 13.3, 15.0, 14.8 | 19, 87 to 97, 97 to 111 |

- **Fewer bytes alone gain little while the feedback sets the pace.** In each of its runs one data center ended 27 to 40 s after the median node's digests.
- **One transfer at a time is nearly harmless, and far too slow.** In the build and the digests, the usual second's ack p99 was within 0 to 13% of the baseline's, but the disk moved only about 220 MB a second.
  Either each transfer waits behind more of the logs' requests than in the C program, or the idle threads woke late. I did not tell those apart.
- **The fetch is the most harmful stage,** though it hardly uses the disk: 1.22 to 1.33 times the baseline, at 19 s.

| stage, at `box` | its limit, s | with the feedback, s | what sets the limit |
| --- | --- | --- | --- |
| fetch | 12 | 23 to 39 | 4.7 GB from three log nodes, at the 132 MB/s of their slices |
| build | 23 | 37 to 80 | 20 GB at 850 MB/s. Its 160 CPU-s, by the roofline, are 10 s of the idle cores |
| catch-up | 2 | 7 in the one run whose sides went together | 5% more data |
| digests | 24 | 35 to 46 | the same bytes, read |
| trial | 1.75 | 8 before the overlap | its window |

## Time slots at the disk, which do not ship yet

Their last form is commit a759054b, which the history keeps without its changes, so a cherry-pick brings them back. It was not shipped since one run had the worst ack ratio of all, and only one test class has run on it. Each row node on a log's machine gets half of every 12 ms, spread evenly by the machine's clock, so three of six nodes use the disk at a time.
They replace `DiskPace`, `SyncProbe` and all of `LatencyPace` but its gentle start.

A first form gave each node 2 ms alone. With six Java processes beside the C program's logs, a sync's p50 fell from between 2.6 and 3.7 ms to between 0.8 and 1.0, at 500 to 700 MB/s.
Slots that overlapped by a quarter moved 560 to 800 MB/s, and slots of 4 ms gained nothing. The runs above then showed that one transfer at a time is too few.

A second series, run in the same way, set what ships (67c9848a) against the slots with no feedback from latency (a759054b). Both have the other changes since 0.6.1. No run had a wrong answer or a failed call.

| code | move, s | ack p99: baseline, move | their ratio | page p99, worst 10 s | CPU time withheld by the host, s |
| --- | --- | --- | --- | --- | --- |
| ships | 177.7 | 29.1, 41.7 | 1.44 | **120** | 1,780 |
| slots | 98.9 | 29.7, 45.8 | 1.54 | 22.1 | 890 |
| ships | 111.7 | 11.1, 17.2 | 1.54 | 8.4 | 24 |
| slots | 77.3 | 10.4, 22.4 | 2.16 | 9.2 | 4 |
| ships | 118.7 | 11.3, 17.5 | 1.56 | **42.0** | 4 |
| slots | 68.0 | 10.6, 16.0 | 1.52 | 19.1 | 2 |

- **The slots take a third off the move, at the same median ratio.** One of their runs was far worse, through ten seconds of the build at an ack p99 of about 28 ms, which I have not explained.
- **Both miss the ratio.** What ships had 1.19 to 1.33 in the first series, on another machine and without the other changes. I did not find which of those differences raised it.
- The window of 120 ms lay in the baseline or at the move's start, on a busy host. That of 42 ms held the move's first seconds. Most of both was spent outside the gateway.
- In the fastest run the fetch took 17 s, the build 30, the catch-up 4, the digests 15 and the trial 2. Row nodes wrote 19.5 GB and read 19.9, which is 2.1 times the files that they built.

## Options that lost

- **A lock across processes** keeps the disk busier than slots do, since it passes an unused turn on. But a node that is stopped while it holds the lock would stop the others' flushes. A lease in shared memory mends that, and needs a file that all nodes of a machine may write. Slots need nothing shared.
  Their price is that a node gets only its part of the disk, even while the others rest.
- **Digesting the page cache** would halve the disk's bytes. It would no longer verify what is stored.
- **Digesting each file as it is written, and adding the catch-up's part later.** A row's hash is not linear in its runs, since a marker voids older entries, and a catch-up touches nearly every large row.
- **Digesting the list copies early** would verify a cut from before the catch-up, which [once let a wrong copy through](bugs/copy-goes-wrong-before-its-cutover.md).

## Wrong guesses

- I took the C program's 850 MB/s for one transfer at a time as what a real `box` would give.
- With the trial's ramp overlapped, the time left was off by over a factor of two in one of `ForecastTest`'s moves. The fixed 7.75 s had hidden that a running digest was taken as half done. Taking it as two fifths done, and then timing it, each failed too. Real progress from the digest passed.

## What is left

In the order of their likely gain:

1. Ship the slots, and try two nodes at a time in place of three. Then find what the fetch costs acknowledgements: the log's scans, its network threads, or the row nodes' first touch of their caches.
2. Overlap the fetch and the build. The disk idles for the first 12 to 19 s at `box`, and the builders for 70 s at full scale. Follows and headers would have to be fetched first, in a call of their own.
3. At full scale, a row node's sorts still spill about as much as it stores, while most of its cache is empty. Scratch could borrow that memory. Its fetch is mostly on the disk, and is saved as before.
4. On separate machines, try two digests on a list node of four cores again, and a higher floor for the log's pace. By arithmetic they would take off 15 s and up to 35 s.
5. Store fewer bytes. Four changes of format would make a copy a fifth smaller.
6. Let another replica take a slow log node's ranges, and a slow row node take a sibling's files. Neither is begun.

[One run on separate machines](runs/first-trial-of-the-hot-set.md) showed no gain. Nothing here has run with the `stars` and `app` shapes.
