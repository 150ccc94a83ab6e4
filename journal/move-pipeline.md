# A move that does less

Current. It replaces the feedback from latency and the probe of the disk in [pace](pace.md), whose last code is in 8ff1d4cd (`LatencyPace`, `DiskPace`, `SyncProbe`).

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
Six copies are 20 GB. Writing them once and reading them once, one transfer at a time, takes 47 s. That is this disk's limit for a move that leaves the log alone.

## The changes

| change | its gain by itself |
| --- | --- |
| **Time slots at the disk.** The row nodes of a machine take 2 ms each in turn, by the machine's clock | Six Java processes of four threads each ran beside the C program's logs, in alternating turns of 2 s. A sync's p50 fell from between 2.6 and 3.7 ms to between 0.8 and 1.0, against 0.5 with no transfers. They moved 500 to 700 MB/s, and 1,200 to 1,800 with no slots |
| A slot overlaps the next by a quarter | 560 to 800 MB/s, against 360 to 650, at the same p50, in one noisy pair. Slots of 4 ms gained nothing. An overlap of a half raised the p50 to 1.9 ms |
| **A fetch that fits in memory is not saved** for its first minute, and the spool may take more of a large heap | by arithmetic, 3.2 GB less through each node's disk at `box`, and no spool to delete. A restart loses at most that minute |
| **The cache is filled from the blocks just written.** A writer keeps its hot tables on the heap, up to a limit | by arithmetic, 1.2 GB less read by each node at `box`, besides the 0.6 GB that sizing the indexes while writing saves. A digest still reads the disk |
| A list node digests one shard for every two cores after the first | three at once at `box`. A node of four cores stays at one, since two [once failed reads](early-digests.md) |
| The trial's share rises beside the last third of a node's digests | 6 s of 7.75, in control's test. The copies are still judged only after their digests |
| Builds and digests report their progress | a build's progress used to stand still until a whole shard was done |

RESULTS

## Options that lost

- **A lock across processes** keeps the disk busier than slots do, since it passes an unused turn on. But a node that is stopped while it holds the lock would stop the others' flushes. A lease in shared memory mends that, and needs a file that all nodes of a machine may write. Slots need nothing shared.
  Their price is that a node gets only its part of the disk, even while the others rest.
- **Digesting the page cache** would halve the disk's bytes. It would no longer verify what is stored.
- **Digesting each file as it is written, and adding the catch-up's part later.** A row's hash is not linear in its runs, since a marker voids older entries, and a catch-up touches nearly every large row.
- **Digesting the list copies early** would verify a cut from before the catch-up, which [once let a wrong copy through](bugs/copy-goes-wrong-before-its-cutover.md).

## Wrong guesses

- With the trial's ramp overlapped, the time left was off by over a factor of two in one of `ForecastTest`'s moves. The fixed 7.75 s had hidden that a running digest was taken as half done. Taking it as two fifths done, and then timing it, each failed too. Real progress from the digest passed.

## What is left

PLAN
