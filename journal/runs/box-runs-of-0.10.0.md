# Runs of 0.10.0 on one machine

Three series ran, each on an otherwise idle 32-core virtual machine. Latencies are in ms. No run that ended had a wrong answer.

## Beside 0.9.0

Release 0.9.0 (18468e4a) and e2251616 took turns, with `bench --scale box --seed 10103 --baseline-s 30 --after-s 20`. The later commit has streams, but not comments, mutes or blocks. No call failed.

| commit | stolen CPU, s | load, s | move, s | the last fetch, build and row digest ended at, s | page p99, worst 10 s | ack p99 in the baseline and the move | their ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.0 | 539 | 70 | 85.9 | 21, 61, 84 | 41.5 | 11.1, 20.9 | 1.87 |
| e2251616 | 337 | 62 | 94.4 | 19, 66, 93 | 53.8 | 13.9, 42.8 | 3.08 |
| 0.9.0 | 290 | 65 | 74.1 | 18, 53, 73 | 15.0 | 22.3, 16.1 | 0.72 |
| e2251616 | 20 | 60 | 86.5 | 18, 61, 85 | 13.4 | 13.8, 30.5 | 2.21 |
| 0.9.0 | 4 | 54 | 82.8 | 18, 59, 81 | 10.0 | 10.1, 30.3 | 3.00 |
| e2251616 | 5 | 55 | 85.5 | 18, 61, 84 | 14.0 | 9.9, 30.5 | 3.07 |

- **The move was slower in each pair,** though the ranges just overlap. The cause is not isolated.
- **One spell seems to set the ack ratio.** In the four runs with a ratio over 2, the median acknowledgement took 12 to 19 ms from second 42 to 54 of the move, and about 6 otherwise. That is late in the build. I did not find what it waits for.

## The other shapes

Each ran once at 6ce61e5d, and [the manual](../../docs/performance.md#one-machine) has the figures. In its order, the runs lost 77, 11, 9 and 8 s of CPU to the host, and loaded in 70, 59, 68 and 75 s.

- **`social` now misses the pages' floor,** with 163 ms where 0.9.0 had 13. The window covers the move's first five seconds, and its slow pages spent 140 ms outside the gateway. The host was quiet.
  [The faster backfill of views](../a-shorter-move.md) is a suspect, and nothing has tested that. The move took 175 s, where 0.9.0's took 212.
- The stream delivered 2,116,000 events, which is the traffic of the whole run. All 10,000 watchers stayed open, and got 67,858 updates.
- Verification counted 493M entries for `stars`, and 1.3B in 0.9.0's run with another seed. I did not look into the difference.

## Faults

All struck the east. The kills and the partition were one run of `bench --scale box --faults` at 462389dd, which is 0.9.0 with classes renamed.
The others were one run at 6ce61e5d. I stopped it before its final check, and no answer had been wrong until then.

| fault | failed reads | failed tries of writes | the longest write | page p99, worst 10 s |
| --- | --- | --- | --- | --- |
| `kill-gateway` | 0 | 321 | 191 | 9.5 |
| `kill-log` | 0 | 91 | 933 | 9.9 |
| `kill-control` | 0 | 123 | 1,097 | 8.9 |
| `kill-row` | 0 | 0 | 163 | 7.9 |
| `kill-list` | 17,071 in 31 s, all in the east | 0 | 188 | failed in the east, and 22 in the west |
| `partition` of 63 s, caught up in 1.4 s | 0 | 0 | 94 | 26 |
| `starve-gateway` | 0 | 0 | 35 | 7 |
| `starve-log` | 0 | 0 | 70 | 6 |
| `starve-row` | 0 | 0 | 70 | 6 |
| `starve-list` | 0 | 0 | 33 | 15 |
| `freeze-log` | 0 | 4 | 696 | 7 |
| `freeze-row` | 0 | 0 | 43 | 6 |

**The kills did not strike in mid-move.** Bench started each move just after a rollback. The status showed a progress of 100% at once, and yet each move took about 75 s.
From the code, I think that control trusted the row nodes' last reports, while they freed their copies and built them again. That is not proved, and control is unchanged. Bench now waits 5 s there.

A third run, with all ten starvations and freezes at 462389dd, reached my limit of 840 s and gave no figures. So bench now tells each cost at once. Its progress lines show failed reads and writes at a frozen gateway, and failed reads in its last fault.
The run at 6ce61e5d was stopped 16 s into a `kill-list`, while reads still failed.

## Repairs and growth

These ran at 462389dd. I gave the runbook's commands one at a time, in the `after` phase of `bench --scale box --seed 10101 --baseline-s 15 --after-s 170 --dir D`. The second move had a run of its own. [The manual](../../docs/performance.md#repairs-and-growth-on-one-machine) has the times.
For some seconds around the second move's end, acknowledgements had a p99 of up to 134 ms.

The first moves of the kills' run and of these two took 83.2, 78.9 and 76.1 s, with ack ratios of 1.94, 2.46 and 1.31. A run of `--scale small` with 304 s of stolen CPU moved in 7.5 s, with a worst page p99 of 22.9 and an ack ratio of 2.83.

## Peers

[The manual](../../docs/peers.md) has one whole run at a fifth of `box`. It had 32 cores, where [0.2.0's](../peers.md#release-020) had eight busy ones, so the two do not show a trend. The worst ratio is still that of pages against Redis.

| | Feedshift | peer |
| --- | --- | --- |
| backfill, CPU-seconds | warm-up 28.7, log 11.6, row 65.9, list 4.2 | Redis 3.8, copier 18.4, Cassandra 124 |
| fan-out, CPU-seconds | log 15.7, row 37.6 | |
| warm rounds of pages | 3,880, 3,800, 3,930 | Redis 12,300, 11,700, 12,000; Cassandra 152, 145, 154 |
| engines: bulk | 7.51M, 38.0M, 42.0M | 16.0M, 16.5M, 15.9M |
| engines: fan-out | 688,000, 1.48M, 1.42M | 446,000, 440,000, 480,000 |
| engines: pages | 2,530, 4,730, 3,910 | 1,260, 1,190, 1,080 |

At `box` size, the engines alone reached my limit of 270 s in their first round, at 462389dd and with 172 s of stolen CPU. The row engine gave 19.8M in bulk, 1.0M in fan-out and 1,420 pages. RocksDB without compression gave 10.9M, 185,000 and 808.
