# Identities are judged at the leader

Current. [Old identities](old-identities.md) are now filed by time.

## The problem

An event may be sent again at any time, to either data center, and must count once. Counters add, so
one wrong verdict stays wrong for ever. The sender also needs the verdict in its answer.

## Options

1. **Every replica drops duplicates while it walks the log cut by cut.** The log would then depend on
   control's history of cuts, all three replicas would look up every event, and the leader would still
   need a lookup of its own to answer. Not built, so it has no figures.
2. **The leader decides, and writes the verdict into the entry.** Followers only insert. A replay needs
   no lookups and no cuts. Chosen.

Option 2 has one hard case. West holds a mirrored event that it does not show yet, and the app sends
the event to west. "Duplicate" promises that west will show it, but the link may break first. So west
saves it again as a twin, and the two can become visible in either order. No fixed flag can say which
of them counts. The rule is therefore about ranges: the pair counts in the first range whose end holds
either. The twin carries its original's offset, and a small table gives the way back. `MirrorTest` walks
random chains of ranges over shuffled twins, from memory and after a restart.

## Measured

Three replicas of one partition ran on a single simulation thread, with disks in memory. They took
10 million events (nine likes to one review of 200 bytes, 5 million actors) in appends of 10,000. Other
builds shared the machine, so the figures are rough, and they include no real sync or network.

| what | figure |
| --- | --- |
| ingest, all three replicas together | 1.8 to 2.1 µs an event, for each of five batches of 2 million |
| the same, with a heap that was not touched first and the default collector | 1.9 to 3.0 µs |
| the leader's index lookups | 473 of about 2,070 profile samples in the whole run |
| compaction of the three indexes | 451 samples |
| sorting and writing the three indexes' new runs | 264 samples |
| a replay's scan and derivation | 59 to 114 ns an event, over four passes |
| the index on disk | 167 MB, beside 598 MB of log |

Lookups are the largest single cost. Option 1 would pay it on all three replicas.

One further run used real threads, files and loopback sockets: one partition in both data centers, all
six replicas in one JVM on a shared 32-core machine, with no delay between the data centers.

| what | figure |
| --- | --- |
| four clients, appends of 5,000 events, for 10 s | 702,000 events a second; the mirror finished 77 ms later |
| eight clients, appends of one event | ack p50 1.0 ms, p99 1.9 ms |
| own writes from both followers in turn, right after each ack | p50 0.8 ms, p99 2.7 ms; none of 12,000 missed |
| one reader replaying 7 million events | 12 million events a second |

## What changed on the way

The first plan ended each replay answer 4 MiB after its start. Two nodes that start from different
cuts would then never ask for the same range, and could not share a scan. Each entry now carries the
running size of the log, and replays stop at its multiples, so they meet after one answer.

Rebuilding a damaged index first read the log to its end. The Raft log can be read a little ahead of
what it has delivered, which would have recorded those entries twice. The rebuild now stops at the last
delivered entry.
