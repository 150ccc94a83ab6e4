# A move that uses only what is idle

Current, but [even-load](even-load.md) has changed the pauses, the parts of the cores and the rates, and answers [what to try next](#what-to-try-next). It replaces the rests of [pace](pace.md) and the time slots of [move-pipeline](move-pipeline.md#time-slots-at-the-disk). Their code, with `Headroom` and the gentle start, is in 9460e999.

On a quiet host, `box` now [moves in 59 s at an ack ratio of 1.22 and 1.36](#the-result), where 0.9.3 takes 77 to 84 s at 2.5 to 3.6. So the time just meets its floor, and the ratio missed its own in one run of two. The third copy is verified after 94 to 96 s, which is later than in 0.9.3.

## The problem

Release 0.10.0 moved `box` in 80 to 86 s, and its ack p99 rose from 9.7 ms to 28. The floors are 60 s and 1.25 times. Four throttles had each traded one figure for the other.
A study of 21 moves timed every sync, transfer and acknowledgement, and found that the throttle was not the cause.

| stage of 0.9.3 | seconds | ack p99, ms | what a slow write waited for |
| --- | --- | --- | --- |
| baseline | | 9.7 | |
| fetch | 0 to 16 | 17.6 | cores. Log nodes and gateways spent 0.7 s reaching safepoints |
| builds, the first 7 GB | 16 to 34 | 15.4 | the log's syncs |
| the other builds | 34 to 65 | **38.8** | the disk's **slow spell** |
| digests | 65 to 91 | 14.2 | the log's syncs |

A C program shows the slow spell with no Feedshift running. The disk takes 7 to 11 GB at 850 MB/s, and then 230 to 600 MB/s with stalls, in which a small sync's p99 goes from 3 ms to 13. We take it for a write cache in the host, which the guest cannot see.
Meanwhile the row nodes' threads spent 436 s resting and 894 s waiting for their slots.

Earlier prototypes set priorities from outside, as root. Settings took turns every second inside one move:

| scheduling, with no rests and a baseline of 9 ms | ack p99 in the fetch | in the first builds |
| --- | --- | --- |
| niceness 10 | 69.9 | 12.2 |
| background threads on 12 of the 32 cores | 29.2 | 9.8 |
| `SCHED_IDLE` | 16.9 | 10.4 |
| both | 13.0 | 9.2 |

| transfers of 256 KiB under way on the machine | MB/s and ack p99 in the first builds | in the slow spell | in the digests |
| --- | --- | --- | --- |
| 0.6 | 245, 9.9 | 244, 10.9 | 357, 10.1 |
| 2.5 | 580, 10.3 | 472, 13.1 | 892, 11.1 |

Transfers of 1 MiB looked best in a short test, and were the worst in the slow spell. Less inlining cut the row nodes' compilers from 100 CPU-s to 56, and builders took 210 for 208.
With all six copies on the disk no setting met both floors, which is why [two copies go first](third-copy.md).

## The design

**A thread can never leave the idle class without root,** and neither can it get its niceness back. Only its set of cores can be changed both ways. That decides most of what follows.

| part | why |
| --- | --- |
| A pool of `SCHED_IDLE` threads, chosen anew for each task | The kernel counts their cores as free when it places a thread that wakes. A task that starts in a hurry, or after its node has begun to serve, goes to the ordinary background threads |
| Only a row node that answers nothing uses the pool | An idle thread without a core stops its whole JVM at the next safepoint. That [once held a list node for 1.5 s](sharing-cores.md#priorities). Flushes, merges and a returning copy's catch-up stay off it too |
| A node that serves takes half of its cores, or a quarter of them on a shared machine, and does not rest | Two list digests on four cores [ran nearly flat out before](move-pipeline.md#sorting-while-the-changes-arrive), and failed no read. The pace had only moved between 0.5 and 1 there |
| A row node on its own machine keeps its threads as they were | It has nobody to yield to, and its content shard needs the higher of two priorities |
| A starved task is given up, and starts again on a background thread | On a machine that is always busy, an idle thread gets 0.3% of a core. The thread reads its own wait from `/proc`, so no watchdog is needed |
| `Confinement` keeps the rest of the process to a quarter of the cores, and every node's optimizing compiler too | No reversible priority reaches a collector or a compiler |
| `DiskClock` spaces transfers by a number in shared memory | Slots gave a node its part of the disk even while the others computed. A lock would let a hung node stop the rest |
| Transfers run on threads of normal priority | On an idle thread, the wait for a core counts as the disk's time, and the clock slows down for nothing |
| All writes pause after one has stalled | See [the slow spell](#the-slow-spell) |
| Buffers for direct I/O are huge pages | This disk spends time on each scattered page. One reader of 256 KiB got 1,579 MB/s for 969, and a small sync's p99 beside it was 2.0 ms for 3.6, in one short run on a shared disk |
| The log sends at a fixed rate | On separate machines its pace had stood at the floor throughout, since a log machine of three cores never has a third of its time idle. The price is that an idle log no longer sends faster, by up to a factor of two |

## Trials

Each line is one move at `box`, on a new cluster with cold nodes, with a baseline of 15 s. Two copies a side were built, and the third was copied afterwards. No answer was wrong.
The machines had 32 cores and no other work. A *busy* one lost over 50 CPU-s to its host. The first series has the older, larger row files, and most of its runs changed their disk settings every second.

| cores for the row nodes | the other nodes' compilers | other settings | move, s | ack ratio | until the third copy: s, ratio | the first second's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| all 32 | free | | **46** | 2.16 | 78, 1.74 | 37 |
| 10 | free | the log's rate rises over 3 s; idle I/O class | 70 | 1.34 | 115, 1.24 | 22 |
| 10 | the same 10 | the log scans at normal priority; busy | 73 | 1.03 | 111, 1.09 | 45 |
| 10 | the same 10 | that, a rising and lower rate, 1.6 transfers | 83 | 1.09 | 113, 1.16 | 14 |
| 10 | the same 10 | the same with the idle I/O class. A false alarm of starvation | 89 | 4.44 | 141, 2.20 | 17 |
| 7 | the same 7 | the log at 0.5 | 65 | 1.09 | 103, 1.14 | **11** |

The second series is a9e47e64, which keeps a row node's idle threads and all its others to the same cores.

| cores | transfers under way | move, s | ack ratio | until the third copy | slow spell |
| --- | --- | --- | --- | --- | --- |
| 8 | 2.5 | 66 | 1.32 | 91, 1.30 | 3 s at 51 to 89 ms |
| 8 | 2.5; busy | 83 | 1.11 | 117, 1.41 | none |
| 8 | 2, and 3.5 reads; busy | 83 | 1.37 | 110, 1.32 | 2 s at 23 to 33 ms |
| 8 | 1.6 | 72 | 1.10 | 101, 1.11 | none |
| 8 | 1.6 | 71 | 1.20 | 100, 1.20 | 8 s at 13 to 22 ms |
| 6 | 2; the log at 0.2 | 82 | **1.04** | 107, 1.08 | none |

- **The compilers make the first second.** A move gives ten JVMs cold code at once. Confining their compilers cured it, where a slow start of the log only halved it. So the gentle start stays deleted.
- **Requests seem to take about half of any set of cores.** On 8 cores the builders got 3.3, and wrote 280 to 310 MB/s whatever the depth. They needed 125 CPU-s, so the builds took 34 to 39 s, where 21 s had done on all cores. Digests were held the same way, and deeper reads gained nothing.
  So the idle threads now have a third of the cores to themselves. That took 10 s off the digests, and [nothing off the builds](#the-result).
- **Copying the third copy at 40% of the full rate** took 29 s at an ack p99 of 10.4 to 10.8 ms. At 50% it took 25 s at 10.6 to 11.4, and at 70% no less. We took 40%.

### The slow spell

It came in three of the six runs, each time after about 8 GB, even at 280 MB/s. A p99 over a minute is set by its worst 0.6 s, so one spell decides the ratio. The clock alone hardly answers, since it counts one stall as at most four usual transfers.
An earlier prototype in C suffered for 18 s more even at 150 MB/s, so slowing down is not enough. All writes therefore stop for 50 times as long as a stall, up to a second. Pauses are paid from a budget of 2 s for each gigabyte written, so that a disk that always stalls cannot stop a move.
These constants come from that reasoning, and were not tuned. The pause has not been measured by itself.

## The result

Release 0.9.3 (6846099f) and 83e5107b took turns on one machine of 32 cores, with the same generator, a warm-up of 20 s and a baseline of 25 s. Each run had a new cluster and ended without `finish`. None had a wrong answer.
The candidate has all of 0.11.0's changes, so this is not the gain of this entry alone.

| code | move, s | until the third copy, s | baseline's ack p99, ms | ack ratio: move, until the third copy, worst 10 s | page p99, worst 10 s | CPU-s withheld by the host |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.3 | 124 | 124 | 199 | 0.52, 0.52, 1.18 | 208 | 2,664 |
| new | 101 | 137 | 29.1 | 1.43, 1.35, 1.79 | 45.1 | 2,167 |
| 0.9.3 | 84.5 | 84.5 | 9.7 | 3.58, 3.58, 9.54 | 76.3 | 5 |
| new | **58.5** | 95.9 | 9.6 | **1.22**, 1.19, 1.47 | 11.1 | 14 |
| 0.9.3 | 77.4 | 77.4 | 9.9 | 2.53, 2.53, 4.21 | 8.7 | 4 |
| new | **58.7** | 93.9 | 9.0 | **1.36**, 1.29, 1.86 | 8.4 | 7 |

These are the stages of the two quiet runs, for both data centers together. CPU is what each stage took above the baseline, in its six largest kinds of thread. The limits suppose 19 idle cores.

| stage | s | CPU-s | the row nodes' bytes | its limit, s | the usual second's ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| fetch | 7 to 8 | 65: deriving and keeping 19, compilers 22, row loops 10, the log's scans 10 | 0.2 GB written | 5, at the log's rate; cores 3.5 | 11.8, 14.1 |
| builds | **37** | 195: builders 125, list digests ahead 35, compilers 22 | 10.8 GB written | **about 19:** 8 GB at 850 MB/s, and the rest at 300; cores 10 | 10.0, 10.2 |
| catch-up, digests and trial | 14 | 80: digests 30, compilers 17, live work and loops | 11.1 GB read | 12 in slices of 256 KiB, with the trial 14; cores 4 | 9.7, 10.2 |
| the third copy | **35 to 37** | 155, with the row store's serving | 5.9 GB written and 15.6 read | 13 at the full copying rate; 25 at 40% of it | 10.3, 10.6 |

- **The builds still get only 3.4 cores,** though they now have ten of their own, and they wrote 291 MB/s in both runs. So requests taking half of the cores is not the whole cause. On all cores they took 21 s.
  My next guess is that the kernel wakes an idle thread on a core that another idle thread already has, since it counts that core as free. The pauses or the clock could also be the limit. Nobody has looked.
- **The ratio's misses are three short stretches:** the fetch, at 11 to 20 ms; the two seconds in which the copies turn live, at 15 to 22; and in the last run a slow spell of 4 s at 16 to 24.
  The fetch was calmer with the idle threads in the same eight cores, at 10.7 ms, and with the log at 0.2, at 9.6. That cost 2 and 5 s.
- The slow spell was at most 24 ms, where it had reached 89. Two runs cannot credit the pause with that.

### What to try next

1. Find what holds the builds: read the idle threads' waits for a core, and count the pauses. Up to 16 s are there, and the third copy would then meet 0.9.3's time.
2. Spend 4 of those seconds on the fetch, with a lower rate for a log that shares its machine.
3. Keep the third copy's node confined until all its shards are verified. Today it counts as serving from the first one on.

## Overlapping the stages

- **The catch-up is fetched during the builds** (`EarlyCatchUp`). In a full run of 0.10.0, a row node waited 3 to 6 s for 300 MB with its cores idle, and the ack p99 doubled meanwhile. It asks only for whole chunks, which end at the same places for all nodes, so the log derives each once. At `box` that fetch takes 0.3 s. Its gain has not been measured by itself.
- **A shard's digest beside other shards' builds** was not built. At `box` both use the same few cores and the same disk, and it could save at most the digests' 12 s. At full scale they keep 67% and 71% of the cores busy, and the content shard ends last in both. Each early shard would also need a catch-up of its own from the log.

## Options that lost

- **The idle I/O class** (`ioprio_set`) needs no root either. Under `mq-deadline` it waits until none of the log's requests is under way. In a C program, six such writers moved 1,391 MB/s at a sync p99 of 2.1 ms, against 3,849 at 5.1.
  In a move it cut the copying from 726 MB/s to 479, and the ack p99 only from 11.9 ms to 10.9. A lower rate does as much, works with any scheduler, and cannot wait for 10 s.
- **Scanning the log at normal priority** helped the prototypes. With the compilers confined it did not: the fetch's p99 was 11 to 12 ms with it, and 10 without, though on 7 cores and not 10.
- **A third of the cores for the whole process, with free compilers elsewhere** is c6697d67. The first series' second line is nearest to it.
- **Idle threads on a serving node with its own machine** should be safe, since a safepoint frees the very cores that they need. But containers of one machine look like machines of their own.
- **Moving a starved task to another thread** would need virtual threads with a scheduler of our own, which Java does not offer.

## Wrong guesses

- I first judged starvation by one thread's wait alone (d64162f3). A thread then waited 3 s on a half-idle machine, its node gave its builds up, and that run had the worst ratio of all. Now the wait must come twice, with no idle time on the thread's cores in between.
- I expected 24 of a machine's 32 cores to stand in for a smaller machine. With the other eight full, a cold move there had a ratio of 2.9, and warm ones 1.4 and 1.7. I take it that the kernel, which judges the load of all 32, had stopped searching for free cores.
- I took the slower builds for the disk's doing, and spent most of the first series on its settings. Then I took them for a lack of cores, and more cores did not help.

## Not measured

Nothing here has run on separate machines by itself, nor on the smallest deployment, whose nodes have lost their rests. Neither have `app`, `stars` and `social`, nor a view's build, which now gets a quarter of a node's cores on a shared machine.
Less inlining was measured for a move, and not for a row node's reads.

The switches of these trials are in commits 7a15d601 and 546d4e51, which main keeps only in its history.
