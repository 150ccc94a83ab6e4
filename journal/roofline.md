# The limits of a page, a write and an event

Current, for release 0.7.0, and for 0.11.0 where it says so. Each table sets what the machines allow beside what the code costs. The limits are arithmetic on
the small virtual machines of the full-scale runs: a round trip takes 1.5 ms at the median, a sync 1 ms, and a packet about 50 µs of CPU on each side.
[The move has its own](move-pipeline.md).

## A page

| at the app, on the row store | limit | 0.6.1 | 0.7.0 |
| --- | --- | --- | --- |
| round trips in a row | two: the app's, and one to the store with its injected 2 ms | three | two, for 99.1% of pages |
| median at full scale | 5 ms; bare messages with no gather took 5.5 to 7.4 | 21 | 14.6 |
| p99 at full scale | 13 to 25 ms for those bare messages, by how busy the hosts were | 41 in an ordinary second | 46 over 90 s |
| finding 150 keys of content | about 500 cache lines, or 10 to 50 µs | a gather from five nodes | 90 to 95 µs in the hot set |

The two releases ran on different machines on different days, so only the pattern is sure. The median is still twice that of bare messages, and the tail is no longer in the gather.
[The run](runs/first-trial-of-the-hot-set.md) says where it is.

The next table is of 0.11.0, for a page from the hot set at 2,500 a second on one gateway, on one machine. The limit allows one call for the row, two for own writes, and two to control in each 2 ms.
Serving a trivial call costs about 60 µs there, and making one 20. [The method](fewer-messages.md) is in its own entry.

| for one page | limit | 0.9.3 | 0.11.0 |
| --- | --- | --- | --- |
| the gateway's messages | 6.8; five would need a clock, or writes that wait for control | 11.4 | 6.7 |
| wake-ups in the cluster | about 2, if all calls left once in 2 ms | 7.1 | 4.2 |
| the cluster's CPU, against 0.9.3's | 0.25 for the page's own work, and 0.69 with a packet for each of those calls | 1 | 0.67, and 0.78 with no injected latency |

So the calls are at their limit, and only sharing more packets can lower the cost, which delays pages.

## A write

| | limit | 0.6.1 | 0.7.0 |
| --- | --- | --- | --- |
| waits in a row, at the gateway | two round trips and one sync: 4 ms | about six round trips | two round trips, a sync, and two turns of up to 4 and 3 ms, which bound the packets |
| simulated at the full rate: p50, p99 | 4 ms | 12.1, 17.1 | 10.4, 13.1 |
| the same with a round trip of 5 ms and a sync of 2, as on busy hosts | 12 ms | 35.4, 43.5 | 19.3, 23.3 |
| separate machines with 5 partitions, at the gateway: p50, p99 | about 5 ms | 16.7, 28.8, with the new build at the old limits | 10.8, 18.7 |
| full scale, at the app: p99 before the move and in it | | 109, 142 | 60, 104 |

An entry costs each of its three replicas about 0.35 ms of processor time, whatever it holds. A write of many events waits for the slowest of 11 partitions, and so for the most starved leader.
[acks.md](acks.md) has the method.

## An event

| cores for one copy at 300,000 events a second | limit | 0.6.1 | 0.7.0 |
| --- | --- | --- | --- |
| row store, the shards' own work | 0.24 | 2.71 | 1.39 |
| list store, the same | 0.22 | 1.81 | 1.51 |
| a node's fetching, bookkeeping and collector, from an earlier profile | 0.04 | 0.35 to 0.57 | not changed |
| a gateway's hot set | 0.05 | | 0.15 at full scale |

A second brings 390,000 look-ups of followers, 710,000 feed entries and 550,000 changes of counters. The limit takes 17 ns for a batched cache miss and 30 to 50 ns for a write.
The costs are one thread's CPU time on single shards of full size, on an overloaded machine where such a miss took 35 to over 100 ns. [live-events.md](live-events.md) has each run.
