# The runs of release 0.6.0

Figures are of their time. Latencies are in ms. These are all of the runs, in their order.

Each series had a fresh virtual machine that ran nothing else, with 32 AMD EPYC cores and 125 GiB. The runs were as root, with the whole final check. Each commit used its own generator, whose code is the same.

```sh
bin/feedshift bench --scale box --seed N --shape SHAPE --baseline-s 30 --after-s 20 --out out/
```

The phases are shorter than the default 120 s, so these runs saw less of the row store than a default run does.

The bar was set beforehand: no wrong answer, no failed call, a worst page p99 under 30 in every run, and a median ack ratio of at most 1.5. That is looser than the ratio's floor of 1.25.
Bold marks a run's figure that is over the bar. "Withheld" is the CPU time for which the machine waited for its host.

## Against 0.4.0

Release 0.4.0 (199fe28) and f6ea37f took turns, with `standard` traffic. **f6ea37f met the bar.** No run had a wrong answer, a refused write or a lost node. Each checked 2.7M to 4.9M answers.

| commit | seed | entries | load | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | that window, from the move's start | failed calls | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 199fe28 | 840201 | 102.4M | 115 s | 88.3 s | 12.4, 1,606 | **129** | **37.9** | 41 to 51 s | **19** | 127 s |
| f6ea37f | 840201 | 106.9M | 98 s | 174.3 s | 9.6, 14.1 | 1.47 | 16.6 | 147 to 157 s | 0 | 37 s |
| 199fe28 | 840202 | 102.3M | 98 s | 84.0 s | 9.4, 16.8 | **1.78** | 15.0 | 68 to 78 s | 0 | 19 s |
| f6ea37f | 840202 | 104.6M | 103 s | 237.6 s | 11.1, 13.4 | 1.21 | 20.6 | 14 to 24 s | 0 | 52 s |
| 199fe28 | 840203 | 102.3M | 99 s | 101.3 s | 10.9, 56.6 | **5.20** | 15.6 | 93 to 103 s | 0 | 25 s |
| f6ea37f | 840203 | 106.5M | 98 s | 179.4 s | 9.2, 12.4 | 1.34 | 14.3 | 152 to 162 s | 0 | 5 s |
| 199fe28 | median | 102.3M | 99 s | 88.3 s | 10.9, 56.6 | **5.20** | 15.6 | | | |
| f6ea37f | median | 106.5M | 98 s | 179.4 s | 9.6, 13.4 | 1.34 | 16.6 | | | |

- **A move slows acknowledgements less, and takes twice as long.** Neither pair of ranges overlaps. That is the trade of [the throttle's repair](bugs/move-slows-acknowledgements.md).
  Only one run met the floor of 1.25, and it had the slowest baseline of the three.
- **The worst page p99 shows no clear change.** No worst window held the move's first second, whose page p99 was 15 to 22.
- **0.4.0's failed calls were writes with no answer in 2 s.** Acks stalled on both sides, 47 to 50 s into the move. The host withheld the most time in that run, so the release may not be the only cause.
- A whole run's median CPU time rose from 5,802 to 7,381 s. A longer move also means more live traffic.

## Other shapes

Each ran once, at fbe4953, with no other release beside it. **`stars` missed the bar.** Neither had a wrong answer, a failed call, a refused write or a lost node. They checked 4.7M and 3.9M answers.

| shape | seed | entries | load | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | that window, from the move's start | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stars` | 840211 | 1,693M | 121 s | 225.3 s | 9.8, 21.5 | **2.20** | **91.1** | 178 to 188 s | 78 s |
| `app` | 840212 | 106.4M | 99 s | 155.6 s | 10.0, 13.0 | 1.29 | 17.9 | 156 to 166 s, from `finish` on | 25 s |

- **The slow pages of `stars` waited for their feed's row:** 78 ms on average, with 22 in the gather and 1 in the generator. They were in the west, where two seconds had a p99 of 138 and 107.
- **They also came after the move,** when the worst 10 s had 54.3 and ack p99 was 24.1. So a backfill is not their only cause. The cause was not found.
- One run cannot tell whether that is new. With other seeds, `stars` had given 41.0 at ab07018 and 19.6 at 6880532, [on the way to 0.4.0](runs-of-0.4.0.md#one-machine). It was not run with 0.5.0.
- No heavy sender was refused. The import fell up to 12 s behind.

## Against 0.5.0

Release 0.5.0 (7803ca8) and 5306f7b took turns, with `standard` traffic. **5306f7b met the bar.** No run had a wrong answer, a failed call, a refused write or a lost node. Each checked 2.8M to 3.7M answers.
The fixes after 5306f7b were not timed.

| commit | seed | entries | load | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | that window, from the move's start | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7803ca8 | 840221 | 104.4M | 107 s | 96.5 s | 12.4, 22.8 | **1.84** | 16.3 | 95 to 105 s | 300 s |
| 5306f7b | 840221 | 105.2M | 104 s | 127.8 s | 10.5, 14.9 | 1.42 | 22.4 | 92 to 102 s | 20 s |
| 7803ca8 | 840222 | 104.0M | 99 s | 89.9 s | 9.9, 17.7 | **1.78** | 15.1 | 90 to 100 s | 9 s |
| 5306f7b | 840222 | 105.8M | 107 s | 157.8 s | 9.3, 13.0 | 1.40 | 15.4 | 142 to 152 s | 83 s |
| 7803ca8 | 840223 | 105.1M | 95 s | 131.1 s | 10.5, 15.2 | 1.45 | 14.4 | 131 to 141 s | 21 s |
| 5306f7b | 840223 | 105.8M | 105 s | 141.1 s | 10.5, 13.1 | 1.24 | 13.7 | 129 to 139 s | 10 s |
| 7803ca8 | median | 104.4M | 99 s | 96.5 s | 10.5, 17.7 | **1.78** | 15.1 | | |
| 5306f7b | median | 105.8M | 105 s | 141.1 s | 10.5, 13.1 | 1.40 | 15.4 | | |

- **The ack ratio was lower in each pair, and the move longer:** by 1.1 to 1.8 times. The ratios' ranges almost touch, and the moves' overlap. One run met the floor of 1.25.
- **The worst page p99 shows no clear change.** The 22.4 held one second with a p99 of 40 in the west, and its slow pages spent most of their time outside the gateway's stages.
- These moves were shorter than those of f6ea37f. The machine and the seeds differed, so that shows no gain.
- A whole run's median CPU time rose from 6,163 to 6,734 s.
