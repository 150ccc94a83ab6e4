# What a log machine spends, and how many partitions it should hold

## The questions

These were written before the run. On one machine a packet and a wake-up cost a fraction of what they do between small virtual machines, and all replicas share one disk. So only separate machines can say:

1. What do a log machine's syncs, Raft's packets and the calls for own writes each cost, in cores and in the time of an acknowledgement?
2. Is one partition for every three log nodes better than one for each node? It has a third of the entries, syncs and appends, but loads its three nodes unevenly.
3. What bounds the load of a history once new followers' posts come from memory?

Six log machines a side, at half of the full rates, are the fewest that give each its full share and still have two partitions in either layout.

## What the full run of 0.8.0 had shown

These are the means of the east's eleven log machines, of three cores each. "Other" is all outside the node's process: the network's tunnel and the kernel's own threads.

| cores | loading, late | live traffic | the move's fetch |
| --- | --- | --- | --- |
| other | 0.50 | 0.94 | 0.98 |
| the replicas' loops | 0.45 | 0.41 | 0.38 |
| network threads | 0.14 | 0.28 | 0.31 |
| workers | 0.92 | 0.11 | 0.10 |
| background | 0.17 | 0.05 | 0.40 |
| **busy** | **2.21** | **1.84** | **2.22** |
| MB/s in and out | 13, 48 | 5, 16 | 5, 57 |
| MB/s read and written | 34, 51 | 11, 24 | 52, 26 |

In live traffic, the events' own work is about 0.25 cores: judging, indexing, deriving and merging. All the rest is paid for each message and each sync, of which a second has 9,000 and 1,000.
A gateway for writes was 1.2 to 1.4 of four cores busy, and 0.7 to 0.85 of that was outside its process.

**Merges do not set an ordinary second's acknowledgements, as I had suspected.** I sorted the run's windows of 5 s, but for the fetch, by the most that one log machine wrote and lost to its host.

| ack p50 and p99 of the median second, ms | every log machine lost under 0.2 cores | one lost more |
| --- | --- | --- |
| none wrote over 45 MB/s | 20.0, 45 | 23.7, 53 |
| one wrote over 80 MB/s | 20.2, 44 | 22.1, 50 |

They may cause the rare spikes, which set the p99 of a whole phase. On calm hosts, seconds with a p99 over 70 ms rose from 3% to 8%. The worst spell, with a median of 130 to 170 ms for three seconds, came as two neighbouring nodes each ended a merge of 2 GB.
A gateway for writes was starved then too, and a dozen other such merges ended with no second over 125 ms. On one machine, deleting a file of 2 GB held up another file's sync for 46 ms. I did not find the cause of that spell.

## The trial

Each side had six log machines of three cores, four list machines, four gateways for reads and three of two cores for writes. They held 0.06 of the history, and ran 0.54 of the full rates on the list store, with TLS. That took 154 cores for ten minutes.
A trial build changed its settings every 3 s, and each setting had only three to six slots. Its tools are at 80c7c990. **The hosts were busy:** log machines lost 0.1 to 0.45 cores, and pages had a p99 of 20 to 60 ms.
So trust the cores and the packets, take the medians as hints, and ignore the p99s. The run had no move and no final check.

| one partition for each log node | a log machine's busy cores: east, west | its packets a second | ack p50: east, west | p99 |
| --- | --- | --- | --- | --- |
| as in 0.8.0 | 1.41, 1.40 | 8,700 | 15.5, 19.1 | 36, 66 |
| **with filler,** as are all below | 1.36, 1.33 | 9,000 | 13.7, 16.1 | 32, 40 |
| 256 KiB of filler in place of 64 | 1.32, 1.36 | 8,800 | 13.8, 19.0 | 32, 47 |
| no syncs at all; wrong on purpose | 1.17, 1.21 | 9,000 | 12.6, 16.6 | 29, 52 |
| only the leader is asked for own writes; wrong on purpose | 1.28, 1.30 | 7,700 | 13.1, 14.9 | 24, 40 |
| only the followers are asked | 1.32, 1.35 | 8,900 | 14.1, 16.0 | 31, 38 |
| no gap between entries | 1.34, 1.47 | 10,100 | 13.5, 16.3 | 29, 69 |
| rounds 2 ms apart in place of 3.85 | 1.31, 1.30 | 8,900 | 14.5, 15.2 | 27, 28 |
| rounds and entries 6 ms apart | 1.15, 1.12 | 6,700 | 17.6, 20.9 | 35, 44 |

The same machines then ran with two partitions, so that each log node held one replica.

| one partition for three log nodes | busy cores | packets a second | ack p50 | p99 |
| --- | --- | --- | --- | --- |
| as in 0.8.0 | 0.88, 1.06 | 4,900 | 16.8, 24.7 | 48, 72 |
| with filler, as are all below | 0.87, 0.98 | 5,000 | 17.2, 22.6 | 48, 65 |
| no gap between entries | 0.95, 1.13 | 5,900 | 14.7, 18.6 | 47, 59 |
| that, and only the followers are asked for own writes | 0.92, 1.15 | 6,000 | 13.2, 19.9 | 42, 58 |
| that, but all three are asked in turn | 0.95, 1.11 | 6,000 | 13.9, 18.6 | 48, 66 |
| that, and hot sets fetch from the other follower | 1.00, 1.13 | 5,900 | 12.9, 21.0 | 31, 71 |

## The answers

1. **No single part is large.** All syncs together cost 0.2 cores, of which filler saves a third. Half of the calls for own writes cost 0.05. A median write spends 2.2 ms on its turn, 2.5 on the network, 1 to 3 at the leader, 4 on the commit, and the rest outside the gateway.
2. **Fewer partitions save a third of a log machine's CPU and 45% of its packets, and gave no quicker acknowledgements.** A leader then judges three times as many mirrored events at once, which held its loop for 4 to 6 ms in every 60, against 1.2.
   The load took 94 s against 80, and a leader's one loop was half busy at 240,000 events a second. So `deploy` keeps its default. The gap between entries cost this layout 3 to 4 ms for 0.1 cores, and is now 1 ms for each replica that a node holds, up to 3.
3. **The list store bounds the load.** Log machines were 1.2 to 1.4 cores busy. [Loading a history](../loading-history.md#at-full-scale) goes on from there.
