# The figures of release 0.4.0 at full scale

**The move ends with right answers and no failed call, but misses its floors for time and latency.** This is one run. An earlier one, with 8 list nodes and so one copy of the content,
[failed about 320,000 calls](runs-of-0.4.0.md#f1-all-of-the-data-with-one-list-copy-of-the-content) when two of them were starved by their hosts.

It was `bench --scale full --seed 22 --baseline-s 40 --after-s 40` at a24af86, through [`machines/run`](../../docs/benchmark.md#separate-machines): 2.08B entries, 300,000 events and 20,000 pages a second.
Nodes had `deploy`'s defaults, TLS between them and [tuned machines](../../docs/deploying.md#tuning-a-machine), and did not run as root. [full-0.4.0.json](full-0.4.0.json) is its last line, and [full-0.4.0.svg](full-0.4.0.svg) its plot.

The 290 cores were small shared virtual machines with 4 GiB a core, in two sites 60 ms apart, taken as they came. Each site had 11 log and 15 row nodes of 3 cores, 10 list nodes and 6 gateways of 4, and 3 control nodes of 1.
Twelve more machines sent the load. The hosts were busy: a machine that served lost 0.1 to 0.35 cores to its host on average, and some lost over one.

| | baseline | move | `finish` | after | floor |
| --- | --- | --- | --- | --- | --- |
| page p99, worst 10 s | **81** | **168** | **113** | **201** | 30, or 1.5 times the next row |
| the same for bare messages, on the worse side, before the run | 37 | | | 38 | |
| page p50, p99 and p99.9 | 26, 65, 99 | 21, 71, 138 | 31, 113, 176 | 29, 122, 224 | |
| ack p99 | 111 | **137** | 119 | 135 | 25, and 1.25 times the baseline's |

The worst 10 s of all, at 203, span `finish` and the first seconds with an empty page cache. The baseline's acks were unusually slow: in the east alone, the fetch raised their p99 by about half.

| | | floor |
| --- | --- | --- |
| wrong answers, refused writes and failed calls | 0, in 18.4M checked answers | 0 |
| the move | **311 s** in the west, 230 s in the east | 200 s |
| longest delay of a read by a cutover | 205 ms | 1 s |
| longest time until an event shows | 1.1 s | 3 s |
| bytes out of one side's log | 37 GB | 70 GB |
| loading the history | **1,050 s** | 480 s |

| | `migrate plan` | measured |
| --- | --- | --- |
| the move, east and west | 239 s | 230 and 311 s |
| the highest peak of a row node's disk, east and west | 15,600 and 15,638 MiB | 14,191 and 14,081 MiB, sampled every 5 s |

From the move's first fifth on, the time left was within a factor of two in 190 of 214 readings. It was up to 2.6 times too high during the builds.

