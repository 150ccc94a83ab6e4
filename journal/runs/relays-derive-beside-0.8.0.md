# Relays that derive, beside 0.8.0's row nodes

## The question

Does a log node that only packs its events send them faster, at no greater harm to acknowledgements? Do row nodes of three cores keep up with that, and do their heaps hold six builders?
One machine cannot say. Its nodes share their cores, its network costs next to nothing, and it has no room for six row nodes' full shares. Six a side are the fewest that use relays and split shards as the full scale does.

## The run

It ran once, on 144 cores for 14 minutes, at two fifths of the data and the events' rate, and a fifth of the pages'. Each side had five log and six row machines of three cores, and four list machines of four.
All nodes ran 2a956a48, but for the west's row nodes, which ran 0.8.0. No answer of 4.5M was wrong, no read failed and no write was refused. The worst 10 s had a page p99 of 21 ms.

| | west: 0.8.0's row nodes | east: new |
| --- | --- | --- |
| fetch of 7.3 GB for each row node, s | 54 | **58** |
| a log node's background threads meanwhile, cores | 0.33 to 0.41 | 0.18 to 0.28, and 0.47 on one that also wrote 50 MB/s more than the rest |
| the usual second's ack p99: baseline, and fetch, ms | 25 to 30, and 33 to 41 | 23 to 24, and 33 to 44 |
| content that was sorted during the fetch | 43 to 98% | 78 to 100% |
| the content shard's build on the six nodes, s | 31, 35, 39, 55, 58, 62 | 33, 34, 35, 43, 51, 60 |
| all copies are live, s from the start | 125 | 124 |
| digests, trial and cutover, s | 21 | 15 |
| **the move, s** | **146** | **139** |

## The answer

**The log was not the limit here, so packing gained no time, and it spared acknowledgements nothing that one run can show.** Log machines were only 0.9 to 1.7 cores busy before the move, where the full run's were 1.8 to 2.0.
Row machines were the limit on both sides. The slowest were 6% idle in the fetch, and lost 0.3 cores to their hosts. Deriving added 0.15 cores to each, which may explain the east's 4 s.
So a relay now derives only for a log node whose pace is low.

The ack ratio over both sides was 1.07, but the usual seconds show that the fetch still makes acknowledgements about half as slow again.

No heap ran out. But on the two slowest eastern nodes, the content shard ran alone for over 20 s after the feeds had ended, since it had had only its even share of the cores until then. So it now gets a higher priority.
**Neither of those two changes has run on separate machines.**

List nodes, new on both sides, digested a feed shard in 3.5 to 6.9 s, and the usual second's page p99 stayed at 13 to 14 ms. They no longer set the time.

[An earlier run](where-a-move-spends-its-cores.md#its-answer) of this size took 133 s with nearly 0.8.0's code. So the machines of a run matter more than these 7 s.
