# Runs of 0.9.0 on one machine

Release 0.8.0 (5f4dd7ef) and 88d860d5 took turns on one otherwise idle 32-core machine, with `bench --scale box --seed 9101 --baseline-s 30 --after-s 20`.
The rows are in the order of the runs. None had a wrong answer or a failed call. Latencies are in ms.

| commit | stolen CPU, s | load, s | move, s | page p99, worst 10 s | ack p99 in the baseline and the move | their ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 0.8.0 | 278 | 95 | 75.5 | 34.3 | 11.3, 26.1 | 2.31 |
| 88d860d5 | 6 | 56 | 82.9 | 8.4 | 10.0, 29.7 | 2.96 |
| 0.8.0 | 3 | 64 | 73.8 | 9.0 | 10.0, 28.9 | 2.88 |
| 88d860d5 | 3 | 54 | 80.1 | 9.5 | 10.0, 28.5 | 2.86 |
| 0.8.0 | 2 | 61 | 72.4 | 10.7 | 10.1, 25.7 | 2.54 |
| 88d860d5 | 3 | 54 | 77.7 | 9.4 | 10.1, 24.7 | 2.44 |

- **The move is 9% slower,** and every run of it lies above 0.8.0's range. [The changes](../move-without-idle-cores.md) were aimed at separate machines, where the move did get faster. I have not found which of them costs time here.
- **The ack ratio is twice that of [the last series](box-runs-of-0.8.0.md), for 0.8.0 too.** It had 1.07 to 1.41 there, with baselines of 12 to 31 ms. So the ratio depends much on the machine of the day. The two commits' ranges overlap.
- The load is about a seventh faster, and pages are as before.

## The other shapes

Each ran once, with seed 9102 and the same phases. None had a wrong answer or a failed call. Release 0.8.0 has no `social` shape.

| shape | commit | stolen CPU, s | load, s | move, s | page p99, worst 10 s | ack p99 in the baseline and the move | their ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `app` | 0.8.0 | 19 | 81 | 81.8 | 25.0 | 10.9, 32.6 | 3.00 |
| `app` | 21038ff5 | 6 | 61 | 80.3 | 10.4 | 10.2, 13.6 | 1.33 |
| `social` | 21038ff5 | 8 | 71 | 212.5 | 13.1 | 9.9, 27.3 | 2.75 |
| `stars` | 0.8.0 | 4 | 75 | 102.2 | 464.9 | 9.3, 28.3 | 3.05 |
| `stars` | 21038ff5 | 4 | 64 | 101.7 | 19.6 | 9.0, 13.4 | 1.49 |

- **With `social` traffic the move takes 2.7 times as long** as with `standard`. It has not been profiled.
- With `stars`, 0.8.0's slow pages spent 514 ms in retries around `finish`. The new commit's worst window has none.
- The lower ack ratios are single runs, and `social` on the same commit has 2.75. So they prove no gain.
