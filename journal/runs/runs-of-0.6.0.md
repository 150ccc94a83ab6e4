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

- **A move slows acknowledgements less, and takes twice as long.** Neither pair of ranges overlaps. That is the trade of [the throttle's repair](../bugs/move-slows-acknowledgements.md).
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
- **They also came after the move,** when the worst 10 s had 54.3 and ack p99 was 24.1. So a backfill is not their only cause. [A later run](#why-stars-has-slow-pages) found it.
- One run cannot tell whether that is new. With other seeds, `stars` had given 41.0 at ab07018 and 19.6 at 6880532, [on the way to 0.4.0](runs-of-0.4.0.md#one-machine). It was not run with 0.5.0.
- No heavy sender was refused. The import fell up to 12 s behind.

## Against 0.5.0

Release 0.5.0 (7803ca8) and 5306f7b took turns, with `standard` traffic. **5306f7b met the bar.** No run had a wrong answer, a failed call, a refused write or a lost node. Each checked 2.8M to 3.7M answers.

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

## Why `stars` has slow pages

**Pages wait for a row copy that trails the others during the shape's import. Release 0.4.0 does the same, so nothing was changed.**

`stars` ran once more, at e4186d8, with the same seed and `--after-s 30`. A script read each row node's `feedshift_store_read_seconds` and its threads' CPU time every second, and collections were logged.
The run had no wrong answer and no failed call. It was the worse of the two, on a much busier host.

| shape | seed | entries | load | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | that window, from the move's start | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stars` | 840211 | 1,741M | 147 s | 235.8 s | 26.2, 27.0 | 1.03 | **169** | 174 to 184 s | 850 s |

The good ratio comes from a slow baseline. After the move, the worst 10 s had 47.1.
The next table has the means of one side's three row nodes, for the seconds in which they served. A second is slow if that side's page p99 was over 30.

| seconds | how many | reads a second that waited for their cut | their mean wait | a read from memory, from the disk | long reads | cores in live steps | machine idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| slow, in the move | 10 | 102 | 95 | 0.3, 1.5 | 0 | 4.1 | 10% |
| slow, after it | 15 | 74 | 124 | 0.3, 1.4 | 0 | 5.0 | 9% |
| quick, after it | 53 | 1 | 128 | 0.3, 1.1 | 0 | 1.0 | 27% |

- **The slow windows follow the imports.** With this seed, one is due at 220 s of the traffic and one at 290. The worst windows began at 224 and 290 s, and that of the first run at 228.
- **The cause.** Six row copies apply the import on one machine, and their threads wait for a core about as long as they run. So the copies drift apart.
  `VisibleTarget` waits only about 100 ms for the slower ones, and then shows a cut that they lack. A read that goes to one of them waits there. That class has not changed since 0.4.0.
- **0.4.0's 19.6 says little.** Its seed has imports at 91 and 173 s. Its move ended by 150 s, and its traffic 20 to 30 s after `finish`. So its row store met at most the start of an import.
- **Not explained:** the very worst second, with 244, in which no wait for a cut ended. 198 ended in the next. The nodes logged six allocation stalls in the whole run, whose times were not kept.

A smaller trial compared the releases on four cores of a busy machine. The row store served 10,000 users who follow 40 each. Then `feedshift import` sent 40,000 posts beside 40 pages a second.
Each release had two clusters, in turn, and each cluster two imports.

| | the import | CPU in live steps | reads that waited for their cut | p99 of a page's wait for its row |
| --- | --- | --- | --- | --- |
| 199fe28 | 20.4, 15.9, 24.4, 20.2 s | 22.6, 18.9, 25.8, 22.0 s | 142, 138, 201, 157 | 81, 71, 94, 87 |
| e4186d8 | 19.6, 18.0, 25.4, 18.7 s | 22.6, 17.6, 26.5, 20.4 s | 117, 130, 152, 124 | 70, 77, 82, 54 |

0.4.0 was not run at `box` with this seed, so a smaller difference at that size is not ruled out.

Wrong guesses were the queues of long reads, which were empty, and the turns at a shared disk: the steps were short of processors, and reads from the disk stayed quick.
`stars` at `--fraction 0.002` on four cores showed nothing, since its page p99 was near 200 before the move. It was stopped while one side waited to cut over.

What I would try: let the visible cut wait longer for a copy that still advances, which costs freshness, or have gateways avoid a copy that lacks the cut.

## Before and after the last fixes

e4186d8 and 3fc235d took turns, with `standard` traffic. **3fc235d missed the bar, with a median ack ratio of 1.53.** No run had a wrong answer, a failed call, a refused write or a lost node. Each checked 3.5M to 4.8M answers.
The fixes after 3fc235d were not timed.

| commit | seed | entries | load | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | that window, from the move's start | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e4186d8 | 840231 | 105.4M | 108 s | 183.8 s | 9.9, 13.1 | 1.33 | 15.4 | 185 to 195 s | 66 s |
| 3fc235d | 840231 | 105.2M | 98 s | 164.7 s | 10.3, 15.8 | **1.53** | 19.6 | 162 to 172 s | 73 s |
| e4186d8 | 840232 | 105.1M | 118 s | 140.7 s | 10.9, 13.1 | 1.20 | 14.2 | 140 to 150 s | 313 s |
| 3fc235d | 840232 | 107.2M | 104 s | 229.9 s | 10.1, 12.7 | 1.26 | 17.5 | 29 to 39 s | 34 s |
| e4186d8 | 840233 | 106.4M | 100 s | 156.6 s | 9.3, 12.4 | 1.34 | 15.7 | 127 to 137 s | 10 s |
| 3fc235d | 840233 | 106.8M | 97 s | 196.6 s | 9.7, 15.7 | **1.63** | 15.7 | 199 to 209 s | 105 s |
| e4186d8 | median | 105.4M | 108 s | 156.6 s | 9.9, 13.1 | 1.33 | 15.4 | | |
| 3fc235d | median | 106.8M | 98 s | 196.6 s | 10.1, 15.7 | **1.53** | 17.5 | | |

- **The ack ratio was higher in each pair, and the move longer in two.** Both pairs of ranges overlap, but 3fc235d's medians lie above e4186d8's ranges. Three runs do not prove a cost, and no cause was sought.
- **The worst page p99 was up to 4 higher,** and under 20 in every run.
- A whole run's median CPU time rose from 6,878 to 7,763 s, with the longer moves.
