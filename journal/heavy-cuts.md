# Why `stars` and `social` had slow pages

Current.

With 0.12.0, the page p99 in the worst 10 s was 38 ms with `stars` and 56 with `social`, in [one run each](runs/box-runs-of-0.12.0.md#the-other-workloads). The guess was the disk for both. That was right only for `social`.

## The method

Five runs at `box` each had a 32-core virtual machine to themselves, on c80d65c2 with probes and no final check. A script sampled every thread's CPU and disk traffic each second. A watchdog noted each loop that took over 15 ms to answer, with its stack.
No run had a wrong answer or a failed call.

| shape, seed | move, whole, s | page p99, worst 10 s | ack ratio: move, whole, worst 10 s | CPU-s lost to the host | what else it had |
| --- | --- | --- | --- | --- | --- |
| `stars`, 41002 | 75, 100 | 25.5 | 1.59, 1.49, 2.31 | 4 | |
| `stars`, 41002 | 110, 160 | 115 | 1.93, 3.06, 6.11 | 3 | an import every 31 s, a profiler, and the priorities below |
| `social`, 41001 | 164, 232 | 79.4 | 1.50, 2.18, 22.9 | 252, nearly all in the load | |
| `social`, 41003 | 214, 259 | 83.5 | 2.78, 2.23, 9.04 | 1,737 | a profiler |
| `social`, 41001 | 169, 236 | 30.0 | 1.96, 2.70, 7.47 | 563 | the single reads below |

No collection or long task held a gateway's request loops or a list node's loop for over 60 ms, and those loops mostly waited for a core meanwhile.

## `stars`: every node applies a heavy cut at once

All slow seconds lay in two stretches, in which the list nodes' workers took 6 to 9 cores and the row nodes' 2 to 5. Otherwise they take about 2 together. More frequent imports brought more such stretches, so the import is the cause, and not the stars.
Flow control lets it go as fast as the stores can apply it. All store nodes get a cut at the same moment, so their workers fill the machine in bursts, while a sixth of it is idle on average. Each hop of a page or a write then waits for a worker's turn to end.

A store node with a machine of its own [already lowers its workers](live-events.md#a-reads-wait-for-a-core). On a shared one they kept their priority, for fear that cuts would wait. In the second run, three settings took turns every second. A second is *heavy* if the workers took over 6 cores.

| the store nodes' workers | heavy seconds | their page p99, ms | their ack p99 | their slowest post until it showed | the other seconds' page p99 | and ack p99 |
| --- | --- | --- | --- | --- | --- | --- |
| as they were | 24 | 30.1, 44.4 | 31.6, 40.6 | 520, 514 | 9.4, 10.4 | 12.2, 12.5 |
| with long turns | 23 | 25.7, 36.8 | 27.0, 34.3 | 516, 511 | 9.0, 10.7 | 12.3, 14.0 |
| **also at a niceness of 5** | 25 | **17.3, 23.7** | **20.1, 24.2** | 561, 574 | 8.3, 9.3 | 11.3, 12.3 |

Each cell has the median and the mean. In those seconds the lowered workers got 9.0 cores where they had 9.8, and posts showed about a tenth later.

So workers are now lowered on a shared machine too, if it has 16 cores or more. A smaller one is left as it was. On four full cores, the same turns took the usual second's page p99 from 159 ms to 110, but its slowest post from 1.4 s to 1.6. There cuts have no time to spare, and 69 calls failed in that run, under all three settings.

No whole run on a quiet host has shown the gain. [The only later run of `stars`](runs/box-runs-of-0.13.0.md#stars-and-social) met a very busy host, and was worse than 0.12.0's beside it.

Two other cures were not built.

- **Keeping the workers to the move's part of the cores** would let an import displace the builds, and slow the loading of a history.
- **A cheaper append.** An imported entry is older than the feed's newest, so the list store cannot put it in front without decoding. Joins are two fifths of the list workers' time. But flow control would give the gain to the import, whose bursts would be shorter and no gentler.

## `social`: the disk stalls

This is not cured.

- The row nodes wrote about 31 GB in a move, and read 20 GB for their digests. So about a third of the writes are sorts that spill, and rewritten files. `standard` writes about 11 GB.
- The disk's [slow spell](idle-move.md#the-slow-spell) came three or four times in a move. Every log replica's sync then stood still at the same moment, for up to 300 ms. One such stall is 3% of a window of 10 s, and so sets its p99.
- **Before the cutover that reaches only writes.** The page p99 in the worst 10 s of the move was 21 and 23 ms in the two calmer runs, in the move's first seconds and beside a busy host.
- **After it, a stall reaches pages too,** since a feed's first read comes from the disk. The third copy writes another 10 GB just then. The worst window's slow pages spent 88 of their 94 ms waiting for the row.
- Even with no stall, the third copy keeps the disk near its limit of about 1 GB/s. A second's ack p99 is then 17 to 24 ms, and the page p99 15 to 20.

### Single reads did not help

A view's catch-up looks up 256 keys at a time, and starts all their disk reads together, outside the [disk's clock](idle-move.md#the-design). That makes up to 15,000 small reads a second, which each wait 2 to 5 ms. In every other second of the last run, background threads read one block at a time instead.

| seconds in which background threads read over 8 MB | together: seconds, and the ack p99's median and mean | one at a time |
| --- | --- | --- |
| in the move | 25: 16.6, 16.8 | 22: 12.0, 19.4 |
| during the third copy | 30: 26.8, 27.4 | 31: 26.4, 40.3 |

The stalls decide the means, and they came with either setting. The reads were a third to a half fewer, so a catch-up would take longer. It was left out.

### What to try next

1. **The sibling that lends its files reads them outside the clock,** on its disk readers. So up to two more transfers are under way during the third copy than in the digests, which move 900 MB/s at an ack p99 of 12 to 13 ms. It was not tried, and would make the third copy later.
2. Fewer spills would save up to a third of the writes. The rest is still over twice what the disk takes before its first slow spell.

## The CPU

A run takes 9 to 19% more CPU than with 0.9.3, and profiles of `social` at a tenth of `box` show no single cause. These are shares of each role's samples in Java, on seven full cores.

| | log and control | gateway | list |
| --- | --- | --- | --- |
| the messages' codec | 17% | over 9% | over 5% |
| stream pipelines, in dozens of methods | 14% | 9% | 21% |

The largest single place is the codec's call of a record's accessors, with 8% of a log node's samples. Those samples are under a third of that node's CPU. Nothing here would save the cluster much over 1%, so nothing was changed.
