# Chunks come from the log machines that have idle cores

Current. It replaces the log's rate in [a fetch without idle cores](a-fetch-without-idle-cores.md#the-logs-rate-was-too-high), and the relays' choice between two followers.

## The problem

At full scale the ack p99 nearly doubled in the fetch. [Probes on separate machines](runs/what-slows-writes-in-a-fetch.md) showed that a leader's time follows its machine's idle share, steeply below a third, and that the busiest machine sets the time of nearly every write.
That machine sent as many chunks as any other. It answered them about as fast too, so the relays saw no reason to spare it, and its pace had a floor that no load lowered.

## Choosing the machine

- **A log node's pace is its machine's idle share,** from 0.1 to 0.4. It used to be 0.28, and to rise only while half of the machine was idle.
- **A relay weighs a partition's replicas by the sixth power of that share,** divided by the time of their last answer. Each chunk already carried its node's pace, and relays pass it on, so no message changed.
- **A preferred leader sends chunks too, if it follows another partition.** It is the machine's load that counts, and not the replica's role. A node that only leads is still spared.
- **Only a caller with another source can be held below 0.28.** A short replay, a list node and a hot set each keep to one replica, and would [wait for the busiest node](pace.md#processors).

These settings took turns on six log machines a side, with an endless fetch that asked for the same rate in each. The figures are appends' p99 at their leaders, in ms, over 20 to 30 s each. The first of each pair is from one series, and the second from another, ten minutes later.

| | 3 cores | MB/s | 4 cores, on busier hosts | MB/s |
| --- | --- | --- | --- | --- |
| no fetch | 13.4, 15.0 | 8 | 14.7, 14.1 | 8 |
| the old rule | 28.2, 28.7 | 76, 75 | 15.6, 40.7 | 91, 92 |
| the third power, with the old floor | 25.8 | 74 | 15.0 | 90 |
| the third power, and the pace follows the idle share | 23.9 | 81 | 17.8 | 88 |
| **the sixth power, and a least weight of a 25th in place of a ninth** | **22.0, 25.1** | 77, 79 | **13.9, 22.7** | 88, 88 |
| that, with followers only | 26.3 | 80 | 28.6 | 91 |

**The gain is about a sixth on three cores, and within the noise on four.** The busiest machine's rate fell from 75 MB/s to between 52 and 59, and no further, since on three cores the others had no more room either.
Six real fetches on those machines, with the third power, took as long as before:

| | 3 cores: the fetch, s | its usual second's p99 | 4 cores: the fetch, s | p99 |
| --- | --- | --- | --- | --- |
| the old rule, first, second and fourth | 16.1, 16.7, 17.2 | 28, 26, 21 | 12.7, 12.8, 14.1 | 14, 16, 18 |
| the new, third, fifth and sixth | 14.8, 15.6, 18.5 | 22, 18, 24 | 15.7, 13.2, 14.8 | 17, 18, 32 |

The history grew by 2% from each to the next. In the last, the hosts took 0.9 cores from each machine of four, where they had taken 0.3 to 0.5.

**The price is a longer fetch where all log machines are nearly full.** At 10% idle it takes almost three times as long as before. That is meant: at six times the peak's writes, the old floor made calls fail. That case has not run again.

## Less work for a chunk

I first suspected that 0.13.0 had made chunks dearer, since it [walked a chunk's part of the post directory twice](bounded-calls-to-the-log.md), and since [its runs on one machine](runs/cost-of-0.13.0.md) had worse ack ratios than 0.12.0's.
A throwaway benchmark packed 400,000 events in the history's mix, from memory, with a profiler. These are ns for an event, in three alternating runs on a busy machine.

| | packing | of which the directory | calls, and MB | with nine likes in ten, once |
| --- | --- | --- | --- | --- |
| 0.12.0 | 67, 80, 79 | 3.8, 5.1, 4.6 | 5, 16.6 | 91 |
| with bounded calls | 74, 78, 86 | 5.5, 6.2, 7.8 | the same | 83 |
| **now** | **47, 58, 58** | 3.5, 4.2, 3.8 | the same | **60** |

- **The second walk cost 2 to 3% of the packing,** and no chunk ended early. So neither explains those ratios, whose cause is still not known. The directory is walked once again, with two seeks in place of four.
- **The rest of the gain is that likes and follows are copied where they lie.** Seven tenths of the packing was the decoding of each event, and four visitors that look for erased texts, which those events cannot have. The packed bytes are the same.

That takes about an eighth off what a fetch costs a log machine, by arithmetic. It came after the runs above.

[At full scale](runs/where-the-time-goes-in-0.13.0.md#requests), with both changes and four cores, the fetch raised the usual second's ack p99 by 13 to 40%. The move's ratios were 1.71 and 1.18.

## Options that were not built

| option | why not |
| --- | --- |
| A pace that follows the commits' delay | A leader's delay includes its followers', and a node that leads nothing has none. The idle share foretold it well, and every node knows its own |
| A busy node declines chunks | While the log sets the fetch's time, all three replicas decline, and the relay insists at any of them |
| Sending log entries as they are | It saves the packing, but a like takes 40 bytes in place of 25, and bytes cost more than packing does |
| Times as steps from the last | About 7% fewer bytes, and only for a history that was loaded in the order of its times |

## What stands in the way

A fetch still costs a log machine over 0.4 cores, of which over half is outside the process. So a side whose log machines all have under 45% of their cores idle cannot keep an ack ratio of 1.25 at today's rate: on three cores, the leaders' p99 rose by two thirds.
It takes a fourth core, a longer fetch, or a source that takes no writes.
