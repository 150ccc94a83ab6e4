# Where a replay gets old changes

Current for the scan of the raw log. The relays now [derive the changes themselves](the-log-sends-bytes.md).

A backfill needs the whole log as changes, sorted by shard. The log nodes can derive them from the raw log
when asked, or store them as the log grows. **We scan the raw log, and relay the result among the row nodes.**

The scan looked bad in the first full-scale run (6c67d0e; 9 row nodes and 12 two-core log nodes in each data
center, no relays). Fetching took about 320 s of a 609 s move. Nodes share a scan only while they stay within a
log node's cache of each other, and they drifted apart: one replica derived 429M events for a partition of 62M,
and its background thread was starved for 213 s.

| option | how |
| --- | --- |
| direct | every row node asks one log replica, which scans and caches 4 MiB chunks |
| relayed | one row node fetches a chunk for all shards, and hands the others their parts |
| stored | every log replica writes each full chunk to a file, shard by shard, and row nodes ask for their parts |

Commit e505f37 has the stored side and a switch between all three. The next commit reverts it.

## Measured

One cluster on 12 cores: 11.2M events, 30M entries, 48 shards, 4 partitions, 3 log nodes in each data center,
12 row nodes in the east and 3 in the west. The options took turns, three times, in one data center at a time,
unthrottled and under light traffic. Each move was verified against the list store. The benchmark checked 1.2M
answers meanwhile, and none was wrong. 972 reads failed,
most of them in an uncounted first move of both data centers at once, on cold code.

Other work kept the 32-core machine at a load of 40 to 130, so **the times show nothing**; the counts and the
background threads' CPU do. Whole-process CPU on the log nodes is mostly live traffic, about one core.
Background threads were sampled from the second turn on.

| 12 row nodes | direct | relayed | stored |
| --- | --- | --- | --- |
| events derived, millions | 14.7, 11.7, 17.6 | 11.5, 11.7, 11.8 | 0.4, 0.2, 0.3 |
| log nodes' network, GB | 2.1 | 0.65 | 2.1 |
| row nodes' network, sent and received, GB | 2.1 | 4.7 | 2.1 |
| log CPU-s, background threads | 2.1, 2.7 | 1.6, 1.5 | 1.1, 1.1 |
| log CPU-s, all | 19.8, 21.9, 19.4 | 20.5, 21.3, 13.4 | 20.9, 17.1, 16.8 |
| row CPU-s, all | 45.5, 45.4, 39.9 | 62.0, 51.3, 42.5 | 56.2, 43.5, 40.7 |
| move, s | 15.2, 16.5, 11.7 | 18.7, 19.7, 11.6 | 19.3, 13.7, 12.7 |

| 3 row nodes, which never relay | direct | stored |
| --- | --- | --- |
| events derived, millions | 14.2, 11.7, 15.0 | 0.5, 0.2, 0.3 |
| log nodes' network, GB | 1.9 | 1.9 |
| log CPU-s, background threads | 2.1, 2.2 | 0.9, 1.0 |
| move, s | 29.9, 12.6, 14.1 | 24.1, 11.0, 10.0 |

The last of these moves ran after the traffic had ended.

Storing has its own bill, move or no move. The three replicas derived 33.5M events, for 6 to 7 CPU-s above
the idle rate, and their folders grew from 2.35 to 4.12 GB. That is 53 B for each event and replica, more than
the raw log itself. At 748M events it would be about 118 GB in each data center.

## Why

- Storing saves about one CPU-second in a move of this size, and costs six beforehand and 75% more disk for ever.
  It also leaves the log sending every byte three times and every header twelve times.
- Relaying gives what we wanted from storing: each event was derived once, in every turn. Direct replays drifted
  in four moves of six, though far less than at full scale, where the cache holds a much smaller part of the log.
- Relaying takes 69% of the bytes off the nodes that acknowledge writes. The row nodes pay, with 2.3 times
  the traffic and 7 to 36% more CPU, while they serve nobody.

Relaying did not make a move quicker here, where all nodes share the same cores and the network is free. Storing
won all three turns on time with 3 row nodes. It would deserve another look if single nodes replayed often, since
a lone replay has nobody to share a scan with. All files were in the page cache, so disk reads are not measured.
