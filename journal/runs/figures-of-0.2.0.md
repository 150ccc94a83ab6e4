# The figures of release 0.2.0

[The benchmark](../../docs/benchmark.md) defines the workload and the figures. [Peers](../../docs/peers.md) and
[call costs](../../docs/call-costs.md) have pages of their own.

## Full scale

**That release misses its targets on 256 cores, and is slower there than [0.1.0](figures-of-0.1.0.md).** Its stores hold only their own share and need no memory for each entry,
but a row copy is larger, and a page from a cold cache costs much more. The whole workload did not fit. Half of it ran to the end with right answers.

Each ran once, on small shared virtual machines in two sites 60 ms apart, taken as they came. Nodes had `deploy`'s defaults, TLS between them and
[tuned machines](../../docs/deploying.md#tuning-a-machine), and did not run as root. Ten more machines sent the load, over plain HTTP. Each data center had 11 log nodes of 3 cores,
3 control nodes of 1, and 8 list nodes and 6 gateways of 4, with 4 GiB a core. Baselines lasted 45 s. [The journal](runs-of-0.2.0.md) has the causes, and the fixes made since.

| | `--scale full --seed 61 --keep-list` | `--fraction 0.5 --seed 63` | floor at full scale |
| --- | --- | --- | --- |
| commit, and last line | about 0f2336a, with changes to flow control; [full.json](full-0.2.0.json) | 1c4f49e; [half.json](half-0.2.0.json) | |
| row nodes in each data center | 12 of 3 cores | 9 of 4 cores | |
| events and pages a second | 300,000 and 20,000 | 150,000 and 10,000 | |
| page p99, worst 10 s before the move | 203 ms | 90 ms | 30 ms |
| **the same, in the move** | **over 1% failed** | **over 1% failed**, for 3 s on each side as its last shards cut over | 30 ms |
| the same, after it | a quarter failed | over 1% failed in `finish`; then 279 ms | 30 ms |
| failed reads | 724,098 | 8,472 | 0 |
| wrong answers | **30 stale** of 20.5M, by a fault that is fixed since | 0 of 12.5M | 0 |
| entries, and the time to move and verify them | 2.26B in **368 s**, of which 246 s had no throttle | 1.11B in **296 s** | 200 s |
| ack p99 before the move, and in it | 45 and 358 ms | 108 and 114 ms, with one slow log machine | 25 ms, 1.25 times |
| longest time until an event shows | 20 s | 2.0 s | 3 s |
| longest delay of a read by a cutover | at most 2.2 s | at most 1.3 s | 1 s |
| disk for one row copy | 72 GB | 35 GB | 60 GB |
| loading the history | 1,147 s, with restarts of control | 516 s | 480 s |

![Page and ack p99 through the move, at half scale](half-scale.svg)

| a node at full scale | cores used: mean, peak | messages a second: mean, peak | peak resident memory |
| --- | --- | --- | --- |
| log | 0.9, 1.8 | 8,400, 10,900 | 4.8 GB |
| control | 0.1, 0.4 | 6,300, 9,900 | 1.4 GB |
| list | 1.5, 2.9 | 22,400, 39,600 | 16.0 GB |
| row | 1.1, 3.0 | 1,500, 23,100 | 7.4 GB |
| gateway | 0.8, 1.1 | 47,000, 59,100 | 8.0 GB |

Cores used are the processes' own. [The virtual network](../../docs/scaling.md#measured-costs) takes more. Faults at this scale and a run on 1,000 machines have not been measured for that release.

## More data than memory

`bench --scale box --shape growth --grow-to 4 --seed 64` ran once at 7898bca, on 14 such machines of 4 cores. A cgroup held each row node to 1 GiB, page cache included.
No node died, no call failed, and none of 8.4M checks was wrong. The move took 131 s. **The floor of 30 ms is missed**, also on the list store. Ten times the memory has not been reached.

| a row node's data against its memory | resident | page p99, worst 10 s |
| --- | --- | --- |
| on the list store; in the move | | 297 ms; 569 ms |
| 3.1 times | 0.93 GB | 330 ms |
| 4.0 times | 0.93 GB | 77 ms |
| the same, while a row node restarts, which takes 13 s | 0.93 GB | 93 ms |

## One machine

Both data centers and the generator share one 32-core AMD EPYC virtual machine and its disk, with 78 GiB of heaps and caches.
Each row is one run of `bench --scale box --shape SHAPE --seed N`, on default settings and not as root, under 15,000 events and 1,000 pages a second.
The baseline and after phases were shortened to 60 s for `standard`, and to 30 s for the others. None of the three had a wrong answer or a failed call. Latencies are in ms.

| shape, seed, commit | page p99, worst 10 s | the same within the baseline, the move and the time after | move | ack p99 against the baseline | always visible in | cutover delay | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stars`, 7107, ebe1bea | **856** | 12.0, 856, 126 | 195 s | 3.98 times | 2,671 | 43 | 144 s |
| `app`, 7108, ebe1bea | **58.1**, around `finish` | 9.2, 41.0, 22.9 | 123 s | 1.84 times | 412 | 16 | 125 s |
| `standard`, 7105, 9b95ea2 | **52.7**, around `finish` | 9.1, 31.7, 12.9 | **86 s** | 1.17 times | 346 | 12 | 146 s |
| floor | 30 | | 60 s, for `standard` | 1.25 times, for `standard` | 3,000 | 1,000 | |

**Every shape misses the page floor, and `standard` misses the move's.** An earlier `stars` run, at 9b95ea2, was worse: its move took about 330 s, and other users'
reads and writes failed. The cause is not known, so it may happen again. [The journal](box-runs.md) has every run.

### Control runs and higher rates

These are single rounds in turn on one history, with the stores of release 0.1.0 (766e8eb) on a faster machine, with `--seed 612 --round N --keep-list`, phases of 3 to 10 s and a final check
of 10,000 feeds. None had a wrong answer, a refused write or a failed read. All but the first ran on nodes that had moved before, which flatters them.

| events and pages a second | flag | entries | move | worst page p99 | ack p99 against before |
| --- | --- | --- | --- | --- | --- |
| 60,000 and 4,000 | | 105M | 33.0 s | 8.2 | 1.08 |
| 60,000 and 4,000 | `--no-throttle` | 111M | 18.6 s | 11.6 | 1.56 |
| 120,000 and 8,000 | | 127M | 70.7 s | 737 | 1.99 |
| 15,000 and 250 | `--unbatched` | 137M | 30.1 s | 305 | 1.05 |

The highest rate that held the floors was 60,000 events with 4,000 pages a second. Without the throttle the move is quicker, and acks miss their floor.
Gathered key by key, the row store's median page takes 289 ms, against 5.7. [A test](../../docs/internals/simulation.md#proof-that-the-checks-can-fail) plants the third hazard, a backfill that overwrites.
A disk that stalls holds up acks, and can hold up pages too. [The journal](box-runs.md) has every run.
