# The figures of release 0.3.0

[The benchmark](../../docs/benchmark.md) defines the workload and the figures. [Peers](../../docs/peers.md) and
[call costs](../../docs/call-costs.md) have pages of their own, measured with release 0.2.0.

**Pages stay fast through a move on one machine, but the move misses its time everywhere.** Its throttle slows it for bursts of latency that it may not cause.
The full scale has not been run with this release. [Release 0.2.0 failed there](figures-of-0.2.0.md#full-scale), and [0.1.0 moved in 163 s](figures-of-0.1.0.md).

## One machine

Both data centers and the generator share one 32-core AMD EPYC virtual machine and its disk. Each run is `bench --scale box --baseline-s 40 --after-s 40 --seed N`,
on default settings and not as root: 100M entries, 15,000 events and 1,000 pages a second. None had a wrong answer. Latencies are in ms, and steal is the CPU time that the machine lost to its host.

These `standard` runs alternated, on a machine that did nothing else. No call failed.

| release, seed | page p99, worst 10 s | the same in the move, around `finish`, and after | move | ack p99 against the baseline | load | steal |
| --- | --- | --- | --- | --- | --- | --- |
| d0e8170, 3101 | 14.3 | 12.9, 15.3, 13.5 | **149 s** | **1.27** | 82 s | 14 s |
| d0e8170, 3102 | 13.4 | 13.0, 14.7, 12.6 | 128 s | 1.27 | 89 s | 46 s |
| d0e8170, 3103 | **18.3** | 18.3, 15.0, 14.0 | 132 s | 1.05 | 95 s | 272 s |
| 0.2.0, 3101 | 81.9 | 81.9, 53.0, 13.8 | 81 s | 1.21 | 133 s | 29 s |
| 0.2.0, 3102 | 38.9 | 20.2, 52.5, 14.7 | 73 s | 1.18 | 129 s | 27 s |
| 0.2.0, 3103 | 90.6 | 17.2, 134, 14.1 | 110 s | 24.4 | 121 s | 24 s |
| floor | 30 | | 60 s | 1.25 | | |

`finish` lasts under 10 s, so its p99 can exceed that of the worst 10 s. These are the latest runs of the other shapes. During those of `app`, other work used up to five cores at a low priority.

| shape, commit, seed | page p99, worst 10 s of the baseline, the move, `finish` and after | move | failed calls | steal |
| --- | --- | --- | --- | --- |
| `app`, 2270d89, 3201 | 10.3, 18.7, 22.1, 28.9 | 159 s | 0 | 16 s |
| `app` at 1.6 times its rates, 2270d89, 3202 | 10.5, **53.2**, 22.0, **38.4** | 163 s | 0 | 8 s |
| `stars`, de36328, 3205 | 12.5, **91.1**, 21.2, **53.2** | 235 s | **316,657** writes, refused by a full list store in the move's last 20 s | 23 s |

[box-0.3.0.json](box-0.3.0.json) is the last line of the first `app` run, and [the journal](runs-of-0.3.0.md) has every run. The control runs, with an unthrottled backfill and an unbatched gather, [are of 0.1.0](figures-of-0.2.0.md#control-runs-and-higher-rates).

## Separate machines

`bench --fraction 0.2 --seed 71 --baseline-s 45` ran once with each release, on the same 20 virtual machines of 4 cores in two sites 60 ms apart, taken as they came. Two more sent the load.
Nodes had `deploy`'s roles and defaults, TLS between them and [tuned machines](../../docs/deploying.md#tuning-a-machine), and did not run as root. Each store node had about four fifths of its load at full scale.
No call failed, and no answer was wrong. [The journal](runs-of-0.3.0-separate.md) has each role's CPU, memory and disk.

| | 2270d89 | 0.1.0 |
| --- | --- | --- |
| entries, and the time to move them | 471M in **594 s** | 427M in 181 s |
| page p99, worst 10 s of the baseline, the move, `finish` and after | **74, 175, 33, 47** | 24, 45, 35, 45 |
| ack p99 in the move against the baseline | 1.04 | 1.33 |
| row machines' busy time on the row store | 33 to 44%, for 300 s | 36 to 43%, for 45 s |
| loading the history | 338 s | 523 s |

In this release's worst window, two gateway machines lost 12 to 26% of their time to their hosts. In 0.1.0's run they lost 1%.

## One node at its full size

These are from [`bench node --against`](../../docs/benchmark.md#one-node-at-its-full-size) on a shared machine, so only the ratios carry over. The row node's are of 40c184c, and the others of 1c83ec0.

| | this release | 0.2.0 | ratio | floor |
| --- | --- | --- | --- | --- |
| a row page in µs: first, after live traffic, after the page cache is dropped | 796, 931, 1,360 | 1,480, 1,390, 2,280 | **0.54, 0.67, 0.60** | 0.25 |
| cores for live events on a list node, for each 24th of the data | 0.161 | 0.406 | 0.40 | 0.48 |
| the same on a row node | 0.229 | 0.173 | **1.32** | 1.0 |
| CPU-seconds to build and verify a million entries | 0.82 | 0.73 | **1.12** | 0.53 |
| GB into the busiest row node in a move, computed | 20.1 | 15.4 | **1.31** | 0.62 |
| a gateway's messages a second, on the list store and the row store | 25,300, 25,200 | 54,000, 39,700 | 0.47, 0.64 | 27,000 messages |

## More data than memory

Four times the row nodes' memory has not been reached with this release. [A smaller run](runs-of-0.3.0.md#box) was stopped at 1.9 times, and missed the 30 ms.
