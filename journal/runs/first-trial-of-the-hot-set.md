# The first trial of the hot set on separate machines

## The question

Only a stand-in for the hot set has run at the full rates. Does the real one keep up with the history's load and with 300,000 events a second,
what share of pages needs no gather at the full data size, and what is the page p99 on busy hosts? One machine cannot say: the share depends on the
data's size against a gateway's memory, and the tail on the machines' network and neighbours. The same run times the pipelined appends and the cheaper
live events. It takes the cluster of the last full run, with three more gateways a side for writes.

## The answer

**The hot set works at full size, and the 30 ms are still missed.** It kept within three cuts of the load at each of three looks, 99.1% of pages needed no gather, and no answer of 19.0M was wrong.
The median page on the row store fell from 21 to 15 ms, and the p99 did not fall. The run was made once, at 0e33dd3, on 354 cores for 27 minutes.

| medians of seconds in the east, in ms: page p50, p99; ack p50, p99 | 0.6.1, on other machines | this run | this run, the west |
| --- | --- | --- | --- |
| baseline | 12, 24; 28, 73 | 13, 37; 22, 51 | 10, 27; 18, 39 |
| move | 13 to 14, 25 to 32; 29 to 63, 56 to 119 | 11, 30; 26, 57 | 11, 34; 24, 53 |
| on the row store | 21, 41; 46, 92 | 15, 40; 29, 59 | 14, 39; 22, 52 |

The changes ran only together, so this shows none of their gains by itself. In the move, acks took 1.74 times their baseline's p99, where 0.6.1's took 1.3 times a slower one.

## The method and the main figures

It was `bench --scale full --seed 801347 --baseline-s 60 --after-s 90` at 0e33dd3, a little before release 0.7.0's last fixes, through [`machines/run`](../../docs/benchmark.md#separate-machines): 2.16B entries, 300,000 events and 20,000 pages a second.
Nodes had `deploy`'s defaults but for `--write-gateways 3`, TLS between them and [tuned machines](../../docs/deploying.md#tuning-a-machine), and did not run as root. [full-0.7.0.json](full-0.7.0.json) is its last line, and [full-0.7.0.svg](full-0.7.0.svg) its plot.

The 314 cores were small shared virtual machines with 4 GiB a core, in two sites 60 ms apart, taken as they came. Each site had 11 log and 15 row nodes of 3 cores, 10 list nodes and 9 gateways of 4, and 3 control nodes of 1.
Ten more machines sent the load. The hosts were busy: a machine of 3 or 4 cores that served or sent lost 0.2 to 0.7 cores to its host on average, and some lost over one. Bare messages were not timed.

| | baseline | move | `finish` | after | floor |
| --- | --- | --- | --- | --- | --- |
| page p99, worst 10 s | **60** | **72** | **37** | **70** | 30 |
| page p50, p99 and p99.9 | 11, 40, 72 | 11, 36, 62 | 13, 34, 47 | 15, 46, 76 | |
| pages that needed no gather | 99.2% | 99.1% | 99.1% | 99.1% | 95% |
| p50 and p99 of the other pages | 16, 95 | 16, 48 | 20, 45 | 24, 98 | |
| ack p99 | **60** | **104** | **61** | **83** | 25, and 1.25 times the baseline's |

In the three worst windows, the slow pages spent the largest part of their time outside the gateways, where the load machines' own waits count too.

| | | floor |
| --- | --- | --- |
| wrong answers and refused writes | 0, in 19.0M checked answers | 0 |
| failed reads | **1,294** in the warm-up's first 10 s, beside a starved list node that still trailed after the load, and none later | 0 |
| the move | **252 s** | 120 s |
| longest delay of a read by a cutover | 96 ms | 1 s |
| longest time until an event shows | 1.5 s | 3 s |
| loading the history | **659 s** | 480 s |

## Where a slow page's time went

| the worst 10 s of | p99 | outside the gateway | the generator was late | row | cut | own writes | gather |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 60 | 53 | 12 | 9 | 7 | 6 | 2 |
| move | 72 | 95 | 26 | 4 | 2 | 2 | 0 |
| the row store | 70 | 31 | 1 | 16 | 12 | 10 | 9 |

- **My mistake was to take the load machines as they came.** They lost 0.35 to 0.66 cores to their hosts on average, and one up to 1.3. The workload's rules allow replacing any that loses half a core, and I did not look before the traffic began.
  Their own worst windows ranged from 50 to 184 ms. So the first two rows say more about them than about the cluster. But even the best one had a p99 of 34 ms over the run.
- "Outside" also holds the time in a gateway's socket, and in the machines' virtual network. In one sample of one gateway, that network's threads ran 0.35 cores and waited for 3.1. A gateway for reads sends up to 64 MB/s of pages.
- **Standing aside concentrates the load.** A side's busiest gateway had 22% of the reads, where a sixth is even, and its least busy 4 or 5%. Gateways stood aside 113 times. Whether that gained more than it cost was not measured.
- **Log machines wait for a core longer than they run:** their loops ran 0.37 cores and waited 0.5, and their network threads 0.22 and 0.4. Every page asks them for its reader's own writes, and the ties add half to those calls.
  Control's one-core machines look the same, at 0.07 and 0.18.
- The 0.9% of pages that gather have a p99 of 98 ms on the row store. Its disk readers ran 0.17 cores, since the page cache had just been emptied.

## Where a slow write's time went

In the move it was the gateway's queue (41 to 50 ms), the commit (39 to 45) and the network (15 to 20). A write queues when its partition already has four appends in flight, so the queue follows from slow commits.
Log leaders handed over for a starved host 192 times, up to 20 times a minute, and each costs about 50 ms. On hosts this busy the 15% rule may do harm. It was not switched off for a comparison.

## Where the move's time went

| seconds into the move | what |
| --- | --- |
| 74 | the first row node has fetched. Each log node sends 29 MB/s on average, of which 12 are live traffic |
| 131, 150, 187 | the first, the median and the last build end |
| 153 to 220 | row copies are digested |
| 155 to 251 | list copies are digested |
| 227, 252 | the two sides have cut over |

A row node read 37 GB and wrote 34, where 0.6.1's read 47 and wrote 35. Its builders ran 0.7 of 3 cores.
**The list nodes' digests began only after the builds, and ran one after another,** since a node with four cores has one thread for them. The usual digest took 6.5 s. One starved list node took 33, 26 and 25 s, and set the move's end.
Digesting on two threads there is the cheapest gain in sight. An earlier cut is not, since it [would not cover the catch-up](../move-pipeline.md#options-that-lost).

## The failed reads

1,294 reads failed in the west, all in the first 10 s of traffic, with "no replica could serve the feed (timeout)". That same list node lost over a core to its host, and was not ready from 41 s before the load was shown as complete until 10 s after.
It spilled its steps to disk meanwhile. It holds content, which has a second copy, and two shards of feeds, which have none. I did not establish how the cut became visible while it trailed, or whether 0.6.1 does the same.

## Next

1. Replace starved load machines before the traffic, and time bare messages beside the run.
2. Switch the ties, standing aside and the log's hand-over in turn on one loaded cluster. None has been timed alone at this scale.
3. Take the call for own writes off the log machines' busy threads, or make it rarer.
4. Run with the hot set off. The final check now reads most posts and counters from the sets, so it proves less about the row store's content than it did. The move's digests, and the sets' own sample, still cover that.
