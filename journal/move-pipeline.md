# A move that does less

Partly outdated. [A later entry](move-without-idle-cores.md) goes on from here, and has what is left today. With each row node's share as at full scale, a move [took 133 s where 0.7.0 took 159](#sorting-while-the-changes-arrive), in one run. The floor is 120 s.
[A shared clock](idle-move.md) has since replaced the time slots. At `box` they took 68 to 99 s, where the floor is 60, and missed the ack ratio of 1.25. The sections up to the time slots describe the work for 0.7.0.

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
| A list node digests one shard for every two cores after the first | three at once at `box`. A node of four cores stayed at one, since two [once failed reads](early-digests.md) |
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

## Time slots at the disk

Release 0.7.0 left them out, since one run had the worst ack ratio of all, and only one test class had run on them. They ship since 00f0ed46: the feedback missed the ratio too, and took half as long again. Each row node on a log's machine gets half of every 12 ms, spread evenly by the machine's clock, so three of six nodes use the disk at a time.
They replace `DiskPace`, `SyncProbe` and all of `LatencyPace` but its gentle start.

A first form gave each node 2 ms alone. With six Java processes beside the C program's logs, a sync's p50 fell from between 2.6 and 3.7 ms to between 0.8 and 1.0, at 500 to 700 MB/s.
Slots that overlapped by a quarter moved 560 to 800 MB/s, and slots of 4 ms gained nothing. The runs above then showed that one transfer at a time is too few.

A second series, run in the same way, set 0.7.0's feedback (67c9848a) against the slots with no feedback from latency (a759054b). Both have the other changes since 0.6.1. No run had a wrong answer or a failed call.

| code | move, s | ack p99: baseline, move | their ratio | page p99, worst 10 s | CPU time withheld by the host, s |
| --- | --- | --- | --- | --- | --- |
| feedback | 177.7 | 29.1, 41.7 | 1.44 | **120** | 1,780 |
| slots | 98.9 | 29.7, 45.8 | 1.54 | 22.1 | 890 |
| feedback | 111.7 | 11.1, 17.2 | 1.54 | 8.4 | 24 |
| slots | 77.3 | 10.4, 22.4 | 2.16 | 9.2 | 4 |
| feedback | 118.7 | 11.3, 17.5 | 1.56 | **42.0** | 4 |
| slots | 68.0 | 10.6, 16.0 | 1.52 | 19.1 | 2 |

- **The slots take a third off the move, at the same median ratio.** One of their runs was far worse, through ten seconds of the build at an ack p99 of about 28 ms, which I have not explained.
- **Both miss the ratio.** The feedback had 1.19 to 1.33 in the first series, on another machine and without the other changes. I did not find which of those differences raised it.
- The window of 120 ms lay in the baseline or at the move's start, on a busy host. That of 42 ms held the move's first seconds. Most of both was spent outside the gateway.
- In the fastest run the fetch took 17 s, the build 30, the catch-up 4, the digests 15 and the trial 2. Row nodes wrote 19.5 GB and read 19.9, which is 2.1 times the files that they built.

## Sorting while the changes arrive

At full scale no row node shares a disk with a log, and the move took 252 s. [Two runs on separate machines](runs/where-a-move-spends-its-cores.md) and the samples of that full run showed what it waits for.

- **The disk is not the limit there.** During the build, a row node's builders ran 2.0 to 2.5 of its 3 cores. Calls to the disk were under a tenth of their time.
- **One thread set the build's time.** Each node's content shard took 56 to 99 s, and its five feed shards had always ended before it. Two fifths of all the builders' time is the first pass, which only sorts the changes. Meanwhile the fetch had left half of the cores idle for 75 s.
- **The slowest log node set the fetch's time.** One at the floor of its pace needs 67 s for its share, while others send half as fast again.
- **List nodes were over half idle** while they digested one shard after another.

The second run set these changes in the east against 0.7.0 in the west. Each change acts on a stage of its own, so the stages show their gains, but the two sides had different machines, and it was one run.

| stage | change | 0.7.0, s | new, s | its limit, s |
| --- | --- | --- | --- | --- |
| fetch of 7.3 GB for each row node | `FollowerBalance` shares a partition's chunks between its two followers, by their last answers' times | 62 | 54 | 38, for the 8.7 GB that enter a relay at 230 MB/s |
| build, on each of six nodes | `Presorter` runs the first pass during the fetch | 57 to 69 | 35 to 55 | 25, for the 75 CPU-s that are left |
| catch-up, and waiting for the last copy | none, but it has less to do | 8 | 6 | 3 |
| digests and cutover | a list node of four cores digests two shards at once | 20 | 17 | 9, which is what a row node's digests take |
| all | | **159** | **133** | |

- One western log node lost 1.1 cores to its host, and no eastern one over 0.3. So the run does not prove the fetch's gain. In `RelaysTest`, a follower that is six times as slow gets under a fifth of the chunks, where it had a third or two thirds.
- Three nodes sorted all their changes during the fetch, and built in 35 to 38 s. The other three lost 0.3 to 0.5 cores to their hosts, sorted 64 to 78% of their content, and built in 49 to 55 s.
- The presort reads the spool's files behind the fetch. Sorting each chunk as it arrives would save that read, but a sort that spills would stall its relay, and so every node.
  The spool keeps everything, so the saved fetch has the same format, and any failure only drops the presort. The disk's peak was 15 GB on both sides.
- A fetch that fits in memory, as at `box`, has no files and is not presorted.
- Two digests at once each took 4.7 to 6.5 s for a feed shard, and one alone 3.9 to 6.5. The page p99 of five seconds was 11 to 14 ms meanwhile, as before them, and no read failed.
  Each has a floor of half its time, where one has 0.7, since two once failed reads on nodes that were three times as busy.
- The whole move's ack p99 was 0.95 times the baseline's, but that baseline was noisy, at 23 to 70 ms in five seconds. The fetch had 35 to 68 ms and the build 18 to 37, so **the fetch still costs acknowledgements about half as much again.**

## Options that lost

- **Building all six shards at once** (b03ffba8) was meant to spare a last wave its idle core, and the run above had it. The content shard then had half a core for 20 to 28 s, and ran alone for 10 to 23 s more.
  Four builders should end 5 to 10 s sooner, by arithmetic. That has not been measured.
- **Scratch in the empty cache's memory** was not built. It would save under a tenth of the builders' time, and the spool alone is larger than the cache.
- **Fetching follows first, and building feeds while content arrives,** was not built. It needs a second scan of the log, and with the presort a row node has only 11 to 24% of its time idle in the fetch.
- **A catch-up for each shard as soon as it is built** was not built. Each would have the log derive the same range again, and the content shard would still end last.
- **A list digest that is several times cheaper** was not found. A quarter to a third of it waits for memory, and no other function takes over a fifth.
- **A lock across processes** keeps the disk busier than slots do, since it passes an unused turn on. But a node that is stopped while it holds the lock would stop the others' flushes. A lease in shared memory mends that, and needs a file that all nodes of a machine may write. Slots need nothing shared.
  Their price is that a node gets only its part of the disk, even while the others rest.
- **Digesting the page cache** would halve the disk's bytes. It would no longer verify what is stored.
- **Digesting each file as it is written, and adding the catch-up's part later.** A row's hash is not linear in its runs, since a marker voids older entries, and a catch-up touches nearly every large row.
- **Digesting the list copies early** would verify a cut from before the catch-up, which [once let a wrong copy through](bugs/copy-goes-wrong-before-its-cutover.md).

## Wrong guesses

- The first report of the full run said that builders ran 0.7 of 3 cores, which pointed at the disk. That was their mean over the whole move.
- I took the C program's 850 MB/s for one transfer at a time as what a real `box` would give.
- With the trial's ramp overlapped, the time left was off by over a factor of two in one of `ForecastTest`'s moves. The fixed 7.75 s had hidden that a running digest was taken as half done. Taking it as two fifths done, and then timing it, each failed too. Real progress from the digest passed.

## What is left

In the order of their likely gain:

1. Give a content shard two threads, one for its posts and one for its counters, in the presort and in the build. It would end with the feed shards, which is 10 to 23 s sooner.
2. Send fewer bytes. Counters are a third of a fetch, and would be a tenth of that if they were summed. Only that shortens the fetch and spares acknowledgements too.
3. A row copy that is still warming holds a cutover for up to 7.5 s. A verification that took less has lapsed by then, and is repeated. That cost a small move 12 of its 75 s.
4. At `box`, try two nodes at the disk in place of three, and presort what is in memory.
5. Store fewer bytes. Four changes of format would make a copy a fifth smaller.
6. The forecast still has the rates of 0.6.1, so it overrates the build and the list digests on separate machines.

Nothing here has run with the `stars` and `app` shapes.
