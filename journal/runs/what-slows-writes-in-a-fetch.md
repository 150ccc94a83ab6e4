# What slows writes in a fetch

## The questions

These were written before the runs. In [both full runs of 0.12.0](where-the-time-goes-in-0.12.0.md) the ack p99 nearly doubled in the fetch, and most of a slow write was its commit. One machine cannot show why, since its nodes share their cores and disk, and have no network between them.

- Which part of a commit grows: a sync, a thread's wait for a core, or the way between two machines?
- Which part of the fetch causes that: reading and packing, sending, or the row machines' work?
- What do a thread of its own for the sending, other priorities and other slices gain, and what rate can a log machine then bear?

## The method

A trial build, which is at ab52c9f2, timed each stage on the log nodes. Its row nodes could also fetch old chunks without end and throw them away, so that settings took turns every 3 to 8 s under the same traffic.
Both starts had one list copy, TLS and 60 ms between the sides, and gave each log machine its share of the full rates. **The east's log machines had 3 cores, and the west's 4.** The machines were taken as they came, and used 39 and 71 core-hours.

| | data | events a second | log machines a side | row machines of 4 cores |
| --- | --- | --- | --- | --- |
| first start | 0.1 | 100,000 | 4 | 6 |
| second start | 0.15 | 150,000 | 6 | 12 |

The figure below is an **append's p99 at its leader,** from its arrival to its commit, in ms. An app's write adds 15 to 25 ms to it. Each setting had 10 to 30 s in all, so differences under a fifth say little.
The two rounds that ran to their end had `wrong` 0 and no failed call. I gave each cluster back in its second round, before the final check.

## The busiest machine sets the time

In the first start, only one of the east's four log machines felt a fetch. Another sent as much, and hardly felt it.

| | without a fetch: idle cores, p99 | with one: MB/s, idle cores, p99 |
| --- | --- | --- |
| the first machine | 63%, 9.1 | 48, 56%, 10.6 |
| the second | 53%, 9.0 | 88, 41%, 11.2 |
| **the third** | 34%, 24 | 93, 17%, **38** |
| the fourth | 66%, 8.7 | 41, 58%, 9.7 |

That machine needed about half as much time again for the same work, and later took a second partition's lead from a starved neighbour. A write waits for nearly all partitions, so the side's usual second went from 11 to 26.
Over both starts and all rates up to 180 MB/s, **the p99 followed the idle share, whatever had filled the machine:**

| idle, with stolen time counted as busy | 60% | 50% | 40% | 35% | 28% | 20% | 10% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, about | 9 | 11 | 13 | 16 | 21 | 35 | 55 |

So writes slow down long before a machine is full. At 17% idle, the loops and network threads waited for a core two to three times as long as they ran. No single step grew: a commit takes about a dozen wake-ups of the node's, the disk's and the network's threads, and each got slower.

| p99 on that machine | no fetch | a fetch |
| --- | --- | --- |
| a loop's wake-up | 3.8 | 8.1 |
| a leader's sync | 2.8 | 4.5 |
| the same with its two changes of thread | 7.2 | 15.3 |
| a follower's answer | 13 | 25 |
| the commit | 19 | 34 |

Safepoints took under a millisecond in the log that I read, and no network interface dropped packets. Chunks have connections of their own. The histories fitted the page cache, which the full one does not, so a crowded cache is not ruled out.

## What a fetch costs a log machine

Sending about 70 MB/s more took half of a core. Packing the chunks was two fifths of that, the node's network threads a seventh, and the kernel and the network's tunnel the rest.

| the first start's east, usual second | p99 |
| --- | --- |
| no fetch | 11.0 |
| chunks are packed, and not sent | 13.5 |
| one chunk is sent again and again | 15.2 |
| **both** | **25.5** |

**Each half alone does little harm, since the curve is steep only beyond it.** That is why [bare bytes, reads and computing](what-holds-the-fetch.md#acknowledgements) each seemed harmless. A real fetch did as much harm as the endless one, so the row machines' work plays no part that I could see.

## What did not help

| the same side, beside 25.5 and later 25.8 | p99 |
| --- | --- |
| chunks leave on a thread of their own, at a low priority | 21.6 |
| that, and the loops and network threads ask for turns of 0.2 ms | 26.1 |
| that thread and the packing keep to one core | 23.6 |
| slices of 32 KiB in place of 96 | 21.2 |
| the kernel does not group threads by their session | 26.0 |
| packing runs on `SCHED_IDLE` threads | 18.1. In the second start, 24.0 against 23.8 without it |

None of them frees any time. I also suspected that the kernel stops looking for an idle core on a small, busy machine, but these machines do not allow that setting to be changed.

## What did

[Chunks now come from the machines that have idle cores](../chunks-from-idle-machines.md), and cost less to pack. That entry has the second start's figures.
