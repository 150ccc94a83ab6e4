# Whole copies, or bodies spread over all nodes

Current. [Split shards](split-shards.md) now bound a page's calls in a wide team.

A page gathers about 200 keys from all over the shards, with one call for each node that it needs. If bodies
and counters are spread over all row nodes, that is every node. If small teams each hold a whole copy, it is one
team, however large the cluster grows. **We keep whole copies, and a gateway's loop stays with one for a moment.**

| option | a page's gather |
| --- | --- |
| one team, sticky | goes to the team that the loop is using now |
| one team, any | goes to a team chosen at random for each page; so do its calls to control and the log |
| spread | asks a fixed replica for each shard, so each node gets one call for an equal part of the keys |

Commit 2cc2ca5 has the last two, and the next commit reverts it. It spreads the reads and leaves the placement
alone. The calls are those of a spread placement, and the options can take turns on the same processes and files.

## Measured

The cluster is that of [replay-source](replay-source.md), after the move: 12 row nodes in three teams in the east,
and 3 in the west. Each side's one gateway took 600 pages and 300 counter reads a second, and 225 events.
The options took four turns of 6 s each. Figures are all that a role used, divided by the pages, so they include
counter reads and applying events. None of 699,156 checked answers was wrong, and no read failed.

| 12 row nodes, for each page | one team, sticky | one team, any | spread |
| --- | --- | --- | --- |
| row nodes' messages, sent and received | 15.2 | 15.2 | 31.5 |
| their write calls | 28.0 | 29.4 | 43.2 |
| their bytes on the network, kB | 15.9 | 15.8 | 16.7 |
| row CPU in each turn, ms | 1.67, 1.87, 2.15, 2.29 | 2.09, 2.24, 2.59, 2.54 | 2.98, 2.59, 2.88, 3.21 |
| gateway CPU in each turn, ms | 0.49, 0.51, 0.60, 0.59 | 0.48, 0.53, 0.61, 0.58 | 0.74, 0.62, 0.71, 0.76 |
| hedges | 0.02 | 0.02 | 0.24 |
| the median second's p50 and p99, ms | 5.1, 6.9 | 5.1, 7.0 | 6.3, 9.8 |

| 3 row nodes, for each page | one team, sticky | one team, any | spread |
| --- | --- | --- | --- |
| row nodes' messages | 6.2 | 6.2 | 10.2 |
| row CPU, ms | 1.27 | 1.44 | 1.60 |
| gateway CPU, ms | 0.47 | 0.48 | 0.58 |
| the median second's p50 and p99, ms | 5.3, 7.6 | 5.3, 6.8 | 5.3, 7.4 |

Disk use is the same by construction. With no traffic at all, the 12 nodes used 0.17 of a core, or 0.28 ms of each
figure in their row. The nodes are nearly idle at this rate, so most messages wake a thread.

An earlier try, at twice the rate while other work saturated the cores, is too noisy to rank the options by CPU.
It did show how they fail: only the spread gather collapsed, in one turn on each side. With 3 nodes that turn took
187 messages for each page answered. 184 reads failed in that run, and none was wrong.

## Why

- Spreading doubles the messages on 12 nodes for the same bytes, and costs 43% more CPU over both roles. It lost
  every turn. Its calls grow with the cluster, while a team's do not.
- A page waits for its slowest call, so twelve calls also raised the p99, and brought ten times the hedges.
- Staying with a team saves 16% of the row CPU on 12 nodes and 12% on 3, for the same messages. It does not
  show in latency. It always went first in its turn while costs drifted upward, so it may be a little flattered.

Whole copies have a price that this run does not show, since everything fitted in memory. Each node must cache the
hot keys of all its shards, where a spread read would need only a third of them there. And a cluster that
outgrows three teams pays for more than three replicas of everything.

## At full scale, 67 ms is too long

A gateway's whole stream, 1,430 pages a second, lands on one network thread of each node in its team. That alone is
about half of a core, and two gateways on one thread overload it until one of them moves on. Row nodes were
half idle all the same.

| a loop keeps to a team for | pages over 15 ms | over 20 ms | how measured |
| --- | --- | --- | --- |
| 67 ms | 21 to 35% | 9 to 18% | run 5, the west's gateways, 6 s |
| 4 ms | 3.0 to 5.6% | 0.3 to 1.1% | run 5, the east's, the same 6 s |
| 4 ms | 5.3%, 4.7% | 0.75%, 0.77% | run 6, round 2, each data center, 17 s |
| 1 ms (chosen) | 3.7%, 3.1% | 0.45%, 0.52% | the same, straight afterwards |

The first two lines are different machines, and the west's log was also busier. Calls that leave in one turn of
the loop still share their packets. Giving the row nodes' workers a niceness of 5 gained about as much as the last
step in three pairs of four. I left it out, since on a shared machine it would slow the cuts.
