# Twice the peak, and the `app` shape, at full scale

The figures hold for release 0.12.0.

## The questions

These were written before the runs. One machine of 32 cores carries a twentieth of the rates, so it cannot answer them.

A slice of a quarter of the machines, in which each node has its full share of the traffic, asks:

1. Which role gives out first in a move at twice the peak, and does that fail any call?
2. What does a request with one event cost a gateway and the log, where a packet is dear?

One cluster of at most 512 cores, with the full history, then asks:

3. Does a move end at 600,000 events and 40,000 pages a second with no failed call and no wrong answer? A slice cannot say, since every feed node and hot set takes in all posts, and a write waits for the slowest of all partitions.
4. Does the `app` shape hold the floors at the full rates?

## The slice

Each side had 3 log machines, 3 list machines with one copy and 3 gateways of four cores, 6 row machines of three, and 2 load machines. The code was 62c9261c, and the history a twentieth of the full one. It took 20 core-hours, and bare messages were not timed.
The first round sent 150,000 events and 13,300 pages a second. So a log machine had a twelfth of twice the peak, and a gateway as many pages as one of nine. The second round had the `app` shape, with its full 15,000 requests a second and 6,700 pages.

| | twice the peak's share | `app` |
| --- | --- | --- |
| failed calls, and wrong answers | 0, 0 | 0, 0 |
| the move, and until every copy was verified | 28, 38 s | 25, 31 s |
| page p99 in the worst 10 s, ms | 451 | 52 |
| busy cores in the move: a gateway, and the busiest | 2.1, 2.7 | 1.6, 2.3 |
| a log machine, and the busiest | 1.7, 2.2 | 1.4, 1.7 |
| a list machine, and the busiest | 1.2, 1.5 | 0.7, 0.8 |
| a load machine, and the busiest | 1.7, 2.4 | 1.4, 1.8 |

**No role of the cluster gave out. The generator did.** One of the east's two load machines lost 1.2 cores to its host, and its one partner could not take over all of its share. Nine tenths of the slowest pages' time was outside the gateways.
The west's load machines saw a page p99 of 26 ms. The next in line is a gateway: when one of three stood aside for a starved host, another took 53% of the pages, and its machine was 2.7 cores busy.
So the large run got ten load machines a side, and no change to the nodes.

Planning that run showed a fault in `deploy`. It gave 21 row machines a side eight content shards, so one machine in seven would have fetched twice the others' content. It now chooses a number that the row nodes share evenly. That gain is arithmetic: the fullest machine's part of the content falls from a quarter to a seventh.

Row machines have no work until the move, so both clusters got them only as the history's load ended. The nodes ran without them until then, and took them in within seconds.

## The large run

The code was bc9a79f0, and the seed 4409173. Each side had 15 log machines, 21 row machines, 12 list machines and 12 gateways of four cores, and 3 control machines of two, in three zones. That is 492 cores, and 20 more machines sent the load.
The hosts file gave the roles, and `deploy` had no options. Nodes used TLS and did not run as root. This was the only start at this size, and it took 208 core-hours. The log got 15 machines because the disks of 12 would have been nearly full.

One full history carried two rounds, **each played once:** [twice the peak](../../results/double.json), and after a rollback [the `app` shape](../../results/app.json). They depart from the standard run in these ways:

- The baselines lasted 40 and 30 s, and the last phases 30 and 20 s, in place of 120.
- The first round kept its list nodes for the second, so its row files stayed in the page cache.
- The second round moved 14% more entries than a first round at the peak would, on nodes whose code was already compiled.
- Twelve list machines hold two copies only up to 1.65 billion entries. A shard had 1.73 when each move began.
- Bare messages were timed only after both rounds, with the nodes stopped, and at the rates of the peak. Their page p99 in the worst 10 s was 44 and 63 ms on the row machines of the east and west, and 153 and 213 on the list machines. Their ack p99 was 113 to 195.

| | twice the peak | `app` |
| --- | --- | --- |
| failed calls, and wrong answers | 0, and 0 in 16.3 million checks | 0, and 0 in 10.7 million |
| the move, and until every copy was verified | 112, 129 s | 130, 144 s |
| page p50, p99, and the worst 10 s, ms | 19, 74, 220 | 13, 113, 1,712 |
| the usual second's page p99 in the move: east, west | 39, 49 | 29, 39 |
| ack p99 in the baseline and in the move | 96, 111 | 79, 80 |
| pages that needed no gather | 96% | 88% |

The ack ratios of 1.15 and 1.01 are within the floor, but the baselines were slow, so they prove little. The usual second's ack p99 was no higher in the first move than before it. For three seconds of that move, the west's was 500 to 800 ms, mostly in the gateways' queues. I did not find out why.

### Nothing gave out at twice the peak

| busy cores of one machine, with its tunnel | at the peak, in [the first run](where-the-time-goes-in-0.12.0.md) | at twice the peak, and the busiest machine |
| --- | --- | --- |
| a gateway, one of 12 | 1.6 | 2.4, 2.9 |
| its hot set's thread, and its loop for reads, as means over all 12 | 0.22, 0.33 in the second run | 0.38, 0.43 |
| a log machine | 1.6, as one of 12 | 2.0, 2.6, as one of 15 |
| the same in the move | 1.85 | 2.3, 2.7 |
| a list machine | 0.7, as one of 20 | 1.5, 1.8, as one of 12 |
| a row machine that serves | 0.95 in the second run, as one of 24 | 1.5, 2.1, as one of 21 |
| a control machine of two cores | 0.75 | 0.75, 1.1 |

**The gateways for reads are closest to full.** Only nine of the twelve have those two threads, so each was over half busy. The page p50 rose from 7 or 13 ms in the earlier runs to 19, but bare messages' was 13 to 20 here, so I cannot tell the load's part from the hosts'.
I had expected the hot sets, the feed nodes, control or a log machine with several leaders to give out. None did. Control's work follows the number of nodes and gateways, and hardly the traffic.

The worst 10 s were in the baseline. A western list machine with content lost 1.7 cores to its host, and gathers took 130 ms of the slowest pages' time. Spare copies of content are the largest, and so the first that a node drops. Seven more of the west's machines lost about a core or more in those seconds.

| the move at twice the peak | half, 90%, last, s | computing | sending | waiting for the disk | stolen | idle | CPU-s of computing for all row machines of a side, and at the peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fetch | 56, 61, 67 | 47% | 30% | 1% | 7% | 15% | 2,205, 1,704 |
| build | 86, 91, 99 | 83% | 4% | 5% | 1% | 7% | 2,037, 1,752 |
| catch-up | 91, 98, 106 | 83% | 3% | 4% | 1% | 9% | 378, 144 |
| row digests | 106, 126, 130 | 79% | 8% | 3% | 1% | 9% | 693, 408 |

The row machines' cores held every stage, and the log machines were 31% idle in the fetch. Each had one content shard, and the last caught up 15 s after the median one.
The move took a third more computing than the first run's. The doubled traffic explains the catch-up's part, but not the rest: the `app` round's fetch and build cost as much at half the traffic, with 8% more entries. The processors were not the same.

### A starved control leader stalled the `app` round

The shape itself cost little. With 7,500 write requests a second on a side, a gateway was 2.0 cores busy and a log machine 1.8. Pages of 200 entries had a p99 of 132 ms, against 113 for all. In the baseline, the worst 10 s had a p99 of 155 ms, nearly all of it outside the gateways.

**The west's preferred control leader lost 1.1 to 1.2 of its two cores to its host, and kept getting the lead back.**

1. At 88 s into the move, the log leaders found that they could not reach control, and all 15 handed over. Another control node was elected.
2. About 1.7 s later, all twelve gateways reported that they were not ready, for 1.1 to 1.6 s. Pages took up to 2 s, nearly all of it before they reached a gateway's reader. I infer that waiting reads had taken the generator's connections.
3. Ten seconds after its election, the new leader handed back to the starved machine, since that is the preferred one. It lost the lead and got it back twice more before the traffic ended. The log's leaders handed over 45 times in all for want of control.
4. In the last 40 s, the west's page p50 was 20 to 50 ms, and the wait for the cut was the slowest pages' longest stage. By then a second control machine was as starved. The west's cutover came 9 s after the east's.

No call failed. But a probe took 4.0 s to get an eastern post in the west. Bench does not count that as wrong, since no question that was asked after 3 s got an answer without the post.

**Only the log's leaders [leave starved machines](../starved-machines.md). Control's do not,** and nothing keeps the lead from returning to one. Control should take the same rule. It is not in 0.12.0, since a change of control's leader stops the cuts for a moment, and that needs its own tests. The slow start of a new leader, whose code is not yet compiled, needs a look too: its compiler took 0.7 of its two cores.

### Spare list copies were dropped and built again during the load

The load took 607 s. It began at 1.85 million events a second, which would have made 400 s.
Six of the 24 list nodes reported that they were out of memory, five of them while well under the 1.65 billion entries that `deploy` says fit twice. They dropped their spare copies at once, and 30 s later began to build them again from the first event, only to drop many of them later.
The east's sending fell to under half for two minutes, just when one of its nodes replayed 519 million events. My guess is that garbage, or copies that trailed, filled their memory. Neither is shown. With fewer list machines than two copies need, `--list-copies 1` would avoid this work.

### The rule for stalling log disks

[That rule](../a-stalling-log-disk.md) met no such disk. No leader left its machine for its syncs, and the 30 log nodes declined 71 chunks in the two moves, 30 of them on one node. During the rounds, leaders handed over 92 times for starved hosts, and no write failed.

## A minute's partition, on a slice

This question was also written before its run. The catch-up after a partition took 13.7 s at full scale, and [its flow control](../backlogs.md) has changed since. Does it now take under 10 s, with no failed call, where each node has its full share of the peak and a real network?

The machines were laid out as in the first slice, with the large run's code and a twentieth of the history. They took 75,000 events and 5,000 pages a second. The link was cut once, for 60 s, on the row store. That took 14 core-hours.

**No call failed, no answer was wrong, and the catch-up took about 10 s.** Bench says 9.4 s, but the heal was noted 0.5 to 0.9 s late. So the floor is at best just met. The last answer with `Feedshift-Behind` came after 6 s in the east, and after nearly 10 in the west.
Meanwhile the page p99 of the worst 10 s was 31 ms. The ack p99 of a second rose from about 20 ms to between 45 and 140, for 3 s in the east and 6 s in the west.
A slice has a quarter of the posts that every feed node takes in, and its data fits every cache. So this does not show that the full scale meets the floor.

Before the cut, a load machine fell up to 0.2 s behind its schedule during the move. That gave the run a worst page p99 of 334 ms, all of it outside the gateways, and an ack ratio of 2.27.

## What did not run

- A series of three runs, and any run on 256 cores.
- Pages that gather with the hot sets off, and row data of four times the memory. A row node had 16 GiB for about 8 GB of data.
- A partition at full scale, a power cut and a lost zone, with the changes that followed the first run.
