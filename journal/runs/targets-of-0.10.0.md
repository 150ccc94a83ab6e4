# The targets, as of 0.10.0

A floor is the least that a user should get, and a goal is what we aim for. Each figure is the worst of the newest series that measured it. An earlier release in the last column means that 0.10.0 has not run it.
The sources are [the full runs](full-runs-of-0.10.0.md), [those on one machine](box-runs-of-0.10.0.md) and [the manual](../../docs/performance.md). The figures of 0.10.0 are of commits before its last fixes.

## At full scale

| target | figure | floor | goal | release |
| --- | --- | --- | --- | --- |
| page p99 in the worst 10 s | 49 ms | 30, missed | 15, missed | 0.10.0 |
| wrong answers and refused writes | 0; one load machine's count of failed calls in one run is lost | 0, met | the same | 0.10.0 |
| the move | 121 s | 120, missed | 60, missed | 0.10.0 |
| ack p99 in the move | 48 ms, in the two runs whose figure is kept | 25, missed | | 0.10.0 |
| its ratio to the baseline's | 1.23, likewise | 1.25, met in those two | 1.05, missed | 0.10.0 |
| until an event shows abroad | at most 1.0 s | 3 s, met | p99 of 250 ms, missed with 659 in 0.9.0 | 0.10.0 |
| a read's delay by a cutover | 873 ms | 1 s, met | 20 ms, missed | 0.10.0 |
| a rollback before `finish` | not run | 10 s | 1 s | |
| a rollback after it | 194 s | 150, missed | 60, missed | 0.9.0 |
| a machine dies or loses half its cores | not run; [played on one machine](box-runs-of-0.10.0.md#faults) | | | |
| the catch-up after a minute's partition | 13.7 s, with no failed call | 10, missed | 5, missed | 0.9.0 |
| an emptied log node | 187 s, the last third without traffic | 300, met | 90, missed | 0.9.0 |
| an emptied row node | 232 s | 300, met | 90, missed | 0.8.0 |
| row data of four times the memory | not run | 30 ms | 15 ms | |
| cores | 600 | 256, missed | 128, missed | 0.10.0 |
| a thousand one-core machines | not run; [488 with three fifths of the load](five-hundred-machines.md) had a worst page p99 of 289 ms | 30, missed there | 15, missed there | earlier |
| disk for a row copy | 72 GB | 60, missed | 40, missed | earlier |
| loading the history | 335 s | 480, met | 180, missed | 0.10.0 |

## Smaller

| target | figure | floor | goal | release |
| --- | --- | --- | --- | --- |
| `box`: page p99 in the worst 10 s, `standard` | 54 ms on a busy host; 13 and 14 in the other runs | 30, missed | 10, missed | 0.10.0 |
| the same, `app` and `stars` | 10.4 and 16.6 ms | met | missed | 0.10.0 |
| the same, `social` | 163 ms | missed | missed | 0.10.0 |
| `box`: the move | 94 s | 60, missed | 40, missed | 0.10.0 |
| `box`: the ack ratio | 3.08 | 1.25, missed | 1.05, missed | 0.10.0 |
| cores for live events, a row copy and a list copy | not run as whole nodes; [their shards alone](../roofline.md#an-event) took 1.39 and 1.51 | 1.6 and 2.1 | 1.1 and 1.4, missed | 0.7.0 |

These were not run with 0.10.0 either: the smallest deployment, ten times the data on the same nodes, four times the machines, reads at ten times the capacity, and a move's bytes through a row node's disk and out of the log.

## Beside the peers

The goals are set for `box`, which was not run. [At a fifth of that size](../../docs/peers.md#figures), the row engine meets its goals against RocksDB for fan-out and pages, and for bytes with rows that differ. The other five goals are missed.
