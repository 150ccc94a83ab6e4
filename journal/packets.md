# Packets are the cost, so a busy loop lets its calls share them

Current. [Fewer-messages](fewer-messages.md) goes on from here.

## How we knew

The first rehearsal ran on 8 virtual machines (commit b6ff164; 12,000 events and 1,200 pages a second).
Loopback had shown 20 us of CPU for a call. There, a node spent about 45 us of its own CPU on each
message, and the machine's network tunnel about as much again: 1.2 cores for 25,000 packets a second.
Page p99 was 37 ms before the move had even begun.

Counting the read path for full scale gave 18 packets a page at the gateway on the row store and 26 on
eight list nodes. At 10,000 pages a second in each data center, that does not fit.

## Options, at full rates on 4-core gateways

| gateway | packets a second | idle CPU | page time inside the gateway |
| --- | --- | --- | --- |
| 2 loops, 150 us a packet, 7 gateways | 36,000 | 40% | collapsed (with a fiftieth of the data, so not a fair run) |
| 1 loop, 200 us a packet | 21,000 | 58% | 62% under 15 ms, 96% under 30 ms |
| 1 loop, 140 us | 26,000 | 53% | 70% under 15 ms, 99.6% under 30 ms |
| 1 loop, 100 us | 31,000 | 53% | 80% under 15 ms, 99.9% under 30 ms |
| 1 loop, 30 us (hardly any holding) | 32,000 | 50% | 77% under 15 ms, 99.7% under 30 ms |

Each line but the first is one or two four-second samples of one gateway in the first full-scale run. The
200 us line was taken a minute before the others, and the machines were noisy, so read the packet counts
and not the last decimal.

Most of the saving came from having one loop, whose calls leave together at the end of each turn, and from
keeping to one row copy for 67 ms at a time. Holding adds little below 100 us and costs latency at 200.
`Departures` uses 120 us, as a token bucket, so a lightly loaded loop never waits.

## What else was done about it

- Answers that wait out the injected store latency do so together. Each had been its own packet.
- A leader that has just merged three or more small appends waits 6 ms before its next entry.
- A nearby caller gets a 64 KiB send buffer, so a replay's megabyte answers cannot fill the machine's queue.
- The gather starts before control and the log have answered. Their hedges fired on 3 to 8% of pages, and
  each had cost a hedge delay in series.

These four went in together between two full-scale runs, so their separate gains are not known.

## Wrong guesses

- That the first collapse was the system's. It was mostly the generator's: one cold-start stall made it open
  20,000 connections, and the connects kept the machines saturated. It now has a bounded pool, as an app
  server would, and time in its queue counts as latency.
- That a small history with full rates would rehearse the read path. With a fiftieth of the users, each
  one writes fifty times as often, so most reads waited for their own follows.

## Considered, not built

Own-write checks are 4 of a page's packets and keep the log on the read path. Gateways could instead note
each acknowledged actor at control, and the visible-cut read would say whether the log need be asked. It adds
a round trip to every ack and to the 5% of reads that follow a write, which is right at the p99.

## Measured again, on quieter machines

In run 5 the east's gateways had different settings at the same time, under the same load, for 20 s.

| for each packet | packets sent a second | pages over 6 ms | over 10 ms |
| --- | --- | --- | --- |
| 120 us | 16,300 | 21 to 27% | 2.1 to 2.7% |
| 60 us | 27,100 | 9 to 10% | 0.9 to 1.2% |
| 30 us or none | 29,900 to 30,700 | 7 to 11% | 0.7 to 1.3% |

Less holding gains about a millisecond at p99. But it doubled the packets at the one-core control nodes, whose
hosts then withheld them for 20 ms at a time. So 120 us stays. The west's leaders waited 2 ms between entries instead of 6:
the median ack fell from 14.0 to 10.7 ms, but the log's two cores were so busy that ack p99 rose from 21 to 25 ms and page p99
from 12 to 17. So 6 ms stays too.

## Fewer messages

Release 0.2.0's gateways had 47,000 messages a second at full scale. The simulation of the same 80 machines counts them by kind, without HTTP:

| frames a second at a gateway | list store, before | row store, before | now, on either |
| --- | --- | --- | --- |
| gathers | 30,200 | 15,400 | 8,900 |
| appends | 7,100 | 7,100 | 3,700 |
| own writes | 7,000 | 6,900 | 7,000 |
| visible cut | 6,500 | 6,400 | 2,000 |
| feed row, and freshness | 3,800 | 3,700 | 3,800 |
| **all** | **52,900** | **38,600** | **24,900, 24,500** |

The rows are the busiest gateway's, and the sums are the mean's.

- **A cut fetch waits up to 2 ms while another is in flight.** A read still joins only one that starts after it arrived. Calm page p99 on the list store rose from 4.7 to 5.7 ms.
- **One append in flight for each partition.** With two, the sum is 28,300. The price is 2 ms on the median ack and 1 ms at p99, and 1 ms at p99 under stalls.
- **Content on two nodes of a team.** One would save 3,300 more. But by estimate it would need over 2.5 cores of a row node, and more cache than a 4-core machine has.

Two of four row nodes cannot hold content alone, since the other two lack the disk for all feeds. With equal shares of feeds on top, they would hold 21.6 GB of a 72 GB copy.
So feed shards go to the nodes with the fewest shards, and content shards are about as large as feed shards. Existing clusters keep their placement, by the cluster file's format.

A local cluster is not split. One node holds each copy, so no call is saved, and a user who moves one shard expects some feeds to move.

The goal of 15,000 is out of reach while each read asks two log replicas for its viewer's writes. Pacing and detours stay: nothing here does their work.
