# Twice the peak, and the `app` shape, at full scale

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
