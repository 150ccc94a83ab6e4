# A thousand one-core machines

Partly outdated. [Split shards](split-shards.md), [hubs](hubs.md) and [one-core-machines](one-core-machines.md) describe today's shape.

The shape, per data center: 3 control, 72 log (24 partitions), 12 list, 360 row (30 copies of 12) and 37
gateway nodes, 24 shards, a cut every 400 ms. A packet costs such a machine about 90 µs, so the budget is
4,000 messages a second for each node, in and out together.

`simulation/thousand` runs all 968 nodes under 5,800 writes, 1,000 pages and 500 counter reads a second in
each data center. It has 600 users and one event in each write, and its nodes take no time to work. So it
counts messages, and says nothing of latency or of a real backfill's bytes.

## Messages a second

The busiest node of each role, before and after the changes below:

| | idle | baseline | move | after the move |
|---|---|---|---|---|
| control's leader, before | 5,843 | 8,686 | 9,584 | 8,707 |
| control's leader, after | 2,536 | 2,450 | 3,509 | 2,453 |
| control's leader, after, a cut every 500 ms | 2,427 | 2,024 | 2,734 | 2,040 |
| gateway, before and after | 429, 334 | 2,731, 2,735 | 2,907, 2,865 | 2,906, 2,845 |
| log | 257, 234 | 2,634, 2,671 | 2,654, 2,650 | 2,720, 2,743 |
| list | 11, 4 | 3,810, 3,808 | 3,532, 3,538 | 135, 125 |
| row | 11, 4 | 15, 5 | 230, 222 | 288, 275 |

The move ended with 30 copies, all of them agreed in a later verification, and every request got a 200.
Only control's leader broke the budget. At baseline it had 5,580 messages from the stores' reports, 2,310
from reads of the visible cut, and 370 from status polls, which carried 1.15 MB a second.

## What changed

- A store called three times for each cut, since its long poll ended after 170 ms. Long polls, status polls
  and the limits on silence and lag now stretch with the cut interval (`Layout.slackMillis`), and do not
  change at 50 ms or less. Reports fell to 1,860 messages: one call for each cut. The price is that control
  takes 950 ms instead of 600 to notice a silent store.
- With over 64 row nodes, gateways read the visible cut from control's two followers, and the leader only
  stands in. Each follower now has about 3,050 messages a second. That is the next limit, and it grows with
  the reads.
- The rest came from reading the code, and was not measured. Over eight gateways share 800 rehearsal pages a
  second, since each page reaches every list node. Warm connections open 25 ms apart in a random order, since
  a gateway has about 480 handshakes to make and each must end within seconds. An idle one carries a sign
  of life about every 10 s. Stores keep control, the log and their relay circle warm.

## What stayed

I expected freshness sampling and digests to matter. Sampling costs a gateway about 330 messages a second
and a log node under 220. Digests and plans raise the leader's report traffic to 1.7 MB a second during the
move, but add no calls of their own beyond one for each result and plan.

List nodes are the closest to the budget, because a page gathers from nearly all twelve. More of them would
help little until there are more than a page has entries.

## On real machines

Two requests for 1,000 one-core machines and one for 300 were refused. The fourth, some hours later, was met. Starting the
machines took longer than using them, so there was one run, at cd900fe, after a rehearsal on 100.

| machines | data and rates | entries | load | move | worst page p99: before, move, finish, after | ack p99: before, move | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 92 and 8, seed 41 | a fiftieth, with 1,200 pages a second | 41M | 33 s | 18.5 s | 10.7, 17.4, 29.7, 18.0 ms | 11.1, 11.1 ms | 0 of 1.2M |
| 968 and 32, seed 42 | a tenth | 207M | 48 s | 50.1 s | 24.6, **36.4**, 99.8, 22.8 ms | 11.1, 19.6 ms | 0 of 2.7M |

`finish` lasts 4 s, so its figure is not a 10 s window. [The figures](runs/figures-of-0.1.0.md#a-thousand-machines) have the rest.

The full data would not fit. Every list node holds the whole post directory, 3.2 GB for 44M posts, and these machines have 4 GiB. Nor would the full
page rate: each page calls nearly every list node. Full scale on such machines needs a directory that is split by author.

**The simulation's counts held.** It gave a log node 2,650 messages a second and a gateway 2,850, and they had 2,700 and 2,500. A control node had 3,300
on average, and none used a tenth of its core. No part of the cluster needed a restart or a changed setting.

**It counted messages by the second, and so missed the bursts.** These are what I read from the seconds. None was profiled, and there was no budget to try a cure.

| seen | likely cause | design |
| --- | --- | --- |
| Ack p99 rose from 11 to 18 ms when the row copies turned live, and stayed there | All 360 row nodes ask every partition for a new cut at the same instant: 180 calls at once on each follower's one core | send live cuts through the relays, or spread the calls over half of the interval |
| In the move's first two seconds, ack p99 was 62 to 87 ms and page p99 31 to 46 | Fifteen circles of relays begin to scan at once, on log nodes whose scan is not compiled yet. Own-write checks wait there too | start the circles one after another |
| The worst window: 13 eastern seconds of 24 to 57 ms, while the west had 12 to 18 | About ten of them came before the first cutover. List nodes digest on the one core that serves, and a page waits for the slowest of twelve | digest before the move, and keep it current |
| Page p99 of 150 and 260 ms in the east's two seconds after the list nodes stopped, with acks as slow | [Discarded machine code](discarded-code.md), or the hosts taking 64 GB back | |

The east's machines were slower throughout, with a median page of 5.6 ms against 4.2. I did not choose among the machines.

More machines did not make the move quicker for its size: 4.1M entries a second, against 10.4M on 256 cores. They went into 30 copies, each of which replays
everything, and a shard waits for the slowest of its 30. With three copies on 120 nodes each, a page would have called about 90 of them.
