# What holds the fetch on separate machines

## The questions

In [the full run of 0.11.0](where-the-time-goes-in-0.11.0.md) the fetch took 71 s at best, and both the log's and the row machines had a third of their cores idle. By arithmetic the log's fixed rate allows about 50 s.
One machine cannot show why, since its nodes share their cores and have no network between them.

- What does a chunk wait for: the log's rate, a relay, or a save?
- What does a higher rate cost acknowledgements?
- Where do a row machine's CPU-seconds go, with the tunnels' part?

A second start asks about the new relays, in a cluster with the full scale's eleven log machines a side.

- How long are the fetch and the builds with 12 and with 24 row machines?
- Does a starved row machine still hold the others?
- What do acknowledgements pay for the log's higher rate?

## The method

Both starts used `machines/run` with one list copy, TLS and 60 ms between the sides. Each made three moves on one history, so the later ones had more data and, but for the very last, warm code.
The builds had probes that timed each chunk's waits, and some nodes ran async-profiler. The machines were taken as they came, and every move ran once. The two starts used 41 and 99 core-hours.

| | data | events a second | log machines of 3 cores | row machines of 4 | shards, and those for content | code |
| --- | --- | --- | --- | --- | --- | --- |
| first | 0.2 | 108,000 | 4 a side | 6 a side | 12, 2 | 0.11.0's |
| second | 0.4 | 150,000 | 11 a side | 24 in the east, 12 in the west | 32, 8 | new relays, rate and window |

Five moves had `wrong` 0 and no failed call. The last one verified every copy and ended, but I lost its result file, so its checks and acknowledgements are unknown.

## The moves

Times are seconds from the command. "Built" is the median row machine's.

| move | millions of events | fetched: median, last | built | cutover | every copy | ack p99: baseline, move |
| --- | --- | --- | --- | --- | --- | --- |
| first start | 154 | 26, 27 | 42 | 61 | 67 | 40, 56 |
| the log's pace at 0.6 | 165 | 21, 21 | 36 | 59 | 59 | 50, 37 |
| one eastern row node stopped for half of its time | 192 | 31, 32 | 47 | 76 | 76 | 41, 45 |
| second start, east | 305 | 18, 21 | 32 | 52 | 61 | both sides: 91, 90 |
| the same, west | | 32, 39 | 53 | 73 | 95 | |
| one row node stopped for half of its time, east | 325 | 17, 18 | 30 | 53 | | both sides: 56, 77 |
| the same, west, where a host took 59% of its sibling | | 33, 53 | 54 | 94 | 166 | |
| fewer refusals, on restarted row nodes, east | 356 | 19, 28 | 33 | 59 | | |
| the same, west, where hosts starved the same two | | 35, 64 | 57 | 109 | 177 | |

In the first start the log's rate was so low that even the stopped node kept up. In the second, row machines lost 10 to 13% of their cores on average, and log machines 10 to 25%. Its first fetch took about 14 GB out of the eastern log, which makes 35 at full scale.

**A third of each move came after the median machine had built its shards:** the slower copies, 3 s until a cut was named, the digests, and 5 to 7 s of trial. In the first start, half of the shards were digested twice.

## Where a row machine's time goes

These are CPU-seconds of one node's profile. The tunnel outside the process took another 19 and 13 s in the fetch.

| | 0.11.0, with 3.6 GB of changes | new, with 2.1 GB and twice the headers |
| --- | --- | --- |
| the fetch | 45 | 33 |
| of which: the first touch of memory | 8.4 | 2.4 |
| sorting follows, posts and counters, without that | 12 | 6.4 |
| the loop and the network's threads | 8.8 | 9.2, with four refusals for each chunk |
| deriving | 4.1 | 3.1 |
| the compiler | 5.9 | 5.6 |
| the builds | 53 | 45 |
| of which: waiting for the posts' table in memory | 9.0 | 6.6 |
| the compiler | 4.9 | 6.6 |

## Acknowledgements

In the first start, the median second's ack p99 rose from 28 to 31 ms to between 36 and 48 during two fetches, and fell back in the builds. In the fetch at the higher rate it went from 46 to 34 ms in one side, and from 26 to 30 in the other.
In the second start it rose by 15% at most in the east, and by two thirds or more in the west. There it stayed nearly as high through the builds, when the log sends almost nothing. So the machines probably take cores from each other's hosts.

To find what harms them, a small program on each log machine took turns at these loads, for 4 s each, through one baseline of three minutes.

| beside the log | ack p50: east, west | the median second's p99 |
| --- | --- | --- |
| nothing | 13.6, 13.8 | 28, 33 |
| sending 65 MB/s in slices | 14.5, 15.7 | 34, 30 |
| reading 65 MB/s through the page cache | 13.4, 14.5 | 23, 28 |
| the same past the page cache | 13.9, 15.1 | 29, 30 |
| a third of a core at a low priority | 14.0, 15.5 | 26, 30 |

None of them explains the fetch's harm, and these runs are too noisy to say what the higher rate costs. **The ratio of 1.25 was met in three of five moves, each time against a slow baseline.**
