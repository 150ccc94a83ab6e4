# Hubs, and turns at the log

Current.

A one-core machine can take about 4,000 messages a second. `simulation/thousand` counts them on the cluster that `deploy` makes of 1,000 such machines, at the
full rates of one data center: 6,400 writes of 23 events, 10,000 pages and 5,000 counter reads a second. Nodes there take no time to work, so it says nothing of latency.

## Rates

Messages a second on the busiest node, in and out, with the list store serving:

| | no hubs | hubs for cuts and appends | and for samples, with a paced leader |
| --- | --- | --- | --- |
| control's follower | 30,163 | 3,293 | 3,153 |
| log leader | 10,913 | 6,378 | 3,951 |
| mean log node | 4,801 | 3,883 | 1,994 |
| gateway | 5,945 | 4,081 | 3,888 |
| hub | | 3,828 | 3,853 |
| content node | 3,332 | 3,465 | 3,500 |

The plan was to let a dozen gateways do the batching. The counts ruled that out: a gateway's own clients take 3,200 messages a second, and batching takes 3,800 more. So
a hub is a role without clients. A dozen were also too few. Eleven read the visible cut, and 25 merge appends in four groups of six partitions,
because a hub that talked to all 24 leaders could afford only one append to each every 20 ms.

Two costs were not foreseen:

- Merged appends arrived one at a time, so the leader no longer saw a crowd, and gave each an entry of its own. Raft's messages rose from 1,070 to 2,900 a second. With
  hubs, the leader now always waits 6 ms between small entries.
- Freshness samples grow with gateways times partitions, and were 750 messages a second on every log node. Two hubs now take them for all.

The price is waiting: up to 7 ms for a read's cut, which overlaps its row and its early gather, and up to 8 ms for a write.

A hub never sends anything again, and passes refusals on as they are, so the gateway alone knows which writes are in doubt. The first version made a write wait 6 s
and fail if its hub had silently lost the log. A hub now tests a link that has been silent for 200 ms. Only a gateway's own probe can declare the other data center silent.

## Bursts

On real machines, ack p99 rose by 7 ms when 360 row nodes began to fetch each cut at the same instant. The plan was to send live cuts through relays. But the rate was never
the trouble: with 274 store nodes, the mean log node has 2,500 messages a second. So store nodes take turns over 175 ms instead, which needs no further hop and no further
way to fail. Relays for live cuts were not built.

| most messages in 5 ms, on any log node | all at once | in turns |
| --- | --- | --- |
| list store only | 122 | 40 |
| both stores live | 325 | 43 |

A cut becomes visible up to 175 ms later. Control's leader still has 470 messages in the 5 ms after a cut, but no request waits for it.
