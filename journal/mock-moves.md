# A row node moves made-up data first

No longer current. Row nodes stopped moving made-up data after 0.2.0, and have had [a shorter rehearsal](cheaper-builds.md) since 0.13.0.

In a cold `box` move on 20 cores, row nodes spent 128 CPU-seconds on the backfill and digests, and 59 on compiling. No pace reaches the
compiler, so when six nodes turned live only 2 cores stayed idle, for three seconds. Yet those nodes had been idle since they started.

## Options

- **JDK 25's cache of method profiles.** It stores no machine code, so the same compiling would still fall in the move. Not run.
- **Replay a sample of the real log.** The most faithful, but every row node would scan the log, and a history has no live steps. Not built.
- **A second host, with a scratch disk, under a whole store role.** Calls to the host would meet another class in the real move, and their code would be discarded. Not built.
- **The real steps, engine and read path, fed with made-up events.** Chosen. The copies have their own folder and are in no report. Only the node's calls to itself reach them.

Four moves of two shards each take about 25 CPU-seconds, compiler included: 14 to 38 s on a quiet machine, and 67 to 81 s beside a history's load on 15 cores.
So a move that follows a node's start within a minute gains only in part. They run at a fixed pace, because a load leaves no headroom. I did not measure what they cost the load.

| 20 cores, one run each | move | worst page p99 | ack ratio | row nodes' CPU-seconds: background, optimizing compiler |
| --- | --- | --- | --- | --- |
| cd900fe, all cold | 43.6 s | 9.2 ms | 1.11 | 128, 55 |
| mock moves; only row nodes restarted | 32.0 s | 6.4 ms | 1.04 | 105, 14 |
| with tighter digests and `KeySorter` | 30.2 s | 6.2 ms | 1.03 | 95, not noted |
| with `Tally` and fingerprints apart; list nodes restarted too | 31.7 s | 7.2 ms | 1.03 | 97, 15 |

The first made-up events let users follow themselves, which no gateway does. The store then found an entry applied twice, and the rehearsal ended early, as it should on any failure.

## Less work for each entry

From one row node's profile, in seconds. In the last run above, unchanged code took about 12% longer, so the later figures understate the gains.

| part | before | after | change |
| --- | --- | --- | --- |
| digests | 5.7 | 3.9 | fingerprints are read in a loop of their own, and lie together |
| summing counters | 4.9 | 4.3 | one table for each counter, since changes come counter by counter |
| sorting feeds | 1.5 | 1.6 to 1.9 | keys are dealt into buckets |

The sort gains nothing on that machine, where the JDK sorts with AVX-512. Without it, 300 keys took 6.9 ns each against the JDK's 22.5.

## Left out

At full scale one slow row node held 16 shards back for 44 s. Verifying without it would cut over to two copies, with a third less capacity, and repeat every digest under traffic.
