# The runs at `box` on the way to 0.13.0

Release 0.12.0 (4d89764b) and the new code took turns on one 32-core AMD EPYC virtual machine, each under its own `bench --scale box --baseline-s 25 --after-s 5 --keep-list`. Each run had a new cluster and the final check, and each pair a new seed.
The rows are in the order of the runs. [Earlier runs](cost-of-0.13.0.md) show what the fixes cost before the work on speed, and [five with probes](../heavy-cuts.md) why two shapes had slow pages.

## `standard`

The new code is 3611dfc8. It could still divide two slow nodes' builds, which was taken out afterwards. No run had a wrong answer or a failed call.

| code, seed | move, s | whole, s | ack p99, ms: baseline, move | ack ratio: move, whole, worst 10 s | page p50, and p99 in the worst 10 s | load, s | the whole run's CPU-s | CPU-s lost to the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.12.0, 660131 | 81.7 | 119.1 | 16.4, 48.9 | 2.98, 2.80, 4.47 | 3.5, 55.0 | 125 | 7,168 | 1,354 |
| new | **74.4** | **97.1** | **31.4**, 32.5 | 1.04, 0.91, **4.41** | 2.9, 27.4 | 107 | 6,258 | 748 |
| 0.12.0, 660132 | 108.4 | 127.7 | 20.7, 101.9 | 4.91, 4.72, 8.05 | 4.4, 142 | 86 | 6,324 | 1,126 |
| new | 43.9 | 62.2 | 9.1, 10.6 | 1.17, 1.24, 1.36 | 1.9, 8.9 | 76 | 5,029 | 3 |
| 0.12.0, 660133 | 59.2 | 84.2 | 9.5, 13.4 | 1.41, 1.48, 1.87 | 2.0, 12.0 | 76 | 5,489 | 7 |
| new | **60.04** | 80.3 | 24.3, 30.1 | 1.24, 1.16, 1.66 | 2.8, 28.4 | 87 | 5,922 | 239 |

- **The host was busy in four runs of six, so this series shows neither a gain nor a loss.** Each code had one quiet run.
- The new code's quiet run met every floor. Its 44 and 62 s are a little under the best of 0.12.0 on a quiet host, which are [45 and 67](cost-of-0.13.0.md).
- In that run the cutover came 0.1 s after the last verification, where 0.12.0 took 1.6 to 1.7 s. The other two new runs had 0.1 to 0.3.
- The ratios of the busy runs say little, since the host also raised their baselines.

## `stars` and `social`

The new code is fba5b32f. Three pairs of each were planned, and a very busy host left time for three runs and a part. None of the three had a wrong answer or a failed call. **So the targets for these shapes are not shown.**

| shape, seed | code | move, s | whole, s | ack p99, ms: baseline, move | ack ratio: move, whole, worst 10 s | page p50, and p99 in the worst 10 s | load, s | the whole run's CPU-s | CPU-s lost to the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stars`, 660141 | 0.12.0 | 248 | 313 | 134, 66.6 | 0.50, 0.47, 0.97 | 9.0, 199 | 126 | 12,503 | 3,613 |
| | new | 242 | 310 | 101, **1,237** | **12.2, 11.4, 16.6** | 15.9, **791** | 133 | 11,031 | 3,987 |
| `social`, 660142 | 0.12.0 | 152 | 191 | 12.7, 21.6 | 1.70, 1.60, 4.52 | 3.3, 31.2 | 108 | 9,176 | 193 |
| | new | cut off | | | | | | | 170 |

- **With `stars`, the new code had far slower pages and writes.** The host took about six cores from both runs, and their baselines were ten times the usual. The new run's slowest pages spent 158 ms in the generator's own lag, against 11, and most of the rest outside the gateway's stages.
  That suggests a worse spell of the host, but one pair cannot rule out the code.
- Its import also fell 124 s behind, against 66, and its slowest post showed after 1.7 s, against 1.1. [The workers' lower priority](../heavy-cuts.md) would have that effect on a machine with no idle core. It was timed only on a quiet host, and this pair should be repeated first.
- The new code's `social` run was stopped for lack of time, 335 s after its start, with 8 of 32 shards ready to cut over and no wrong answer so far. It gave no figures.
- `app` and a run with empty hot sets were not made.
