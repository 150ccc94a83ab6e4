# The runs of release 0.6.1

Figures are of their time. Latencies are in ms. These are all of the runs, in their order.

Release 0.6.0 (1adee28) and f321c34 took turns on a fresh virtual machine that ran nothing else, with 32 AMD EPYC cores and 125 GiB.
The runs were as root, with fresh seeds and the whole final check. Each commit used its own generator, whose code is the same.

```sh
bin/feedshift bench --scale box --seed N --shape standard --baseline-s 30 --after-s 20 --out out/
```

The phases are shorter than the default 120 s, so these runs saw less of the row store than a default run does. The other shapes were not run, and the fixes after f321c34 were not timed.

The bar is [that of 0.6.0](runs-of-0.6.0.md): no wrong answer, no failed call, a worst page p99 under 30 in every run, and a median ack ratio of at most 1.5. That is looser than the ratio's floor of 1.25.
Bold marks a run's figure that is over the bar. "Withheld" is the CPU time for which the machine waited for its host.

## Against 0.6.0

**f321c34 met the bar, and so did 0.6.0.** No run had a wrong answer, a failed call, a refused write or a lost node.

| commit | seed | entries | load | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | that window, from the move's start | answers checked | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1adee28 | 840241 | 104.8M | 124 s | 127.9 s | 25.3, 23.3 | 0.92 | 18.4 | -1 to 9 s | 3.3M | 679 s |
| f321c34 | 840241 | 107.3M | 104 s | 215.8 s | 9.9, 15.2 | **1.54** | 15.7 | 218 to 228 s, from `finish` on | 4.6M | 156 s |
| 1adee28 | 840242 | 106.9M | 108 s | 217.8 s | 11.8, 13.8 | 1.16 | 17.2 | 188 to 198 s | 4.6M | 244 s |
| f321c34 | 840242 | 104.1M | 99 s | 133.4 s | 11.1, 12.7 | 1.15 | 14.8 | 118 to 128 s | 3.4M | 32 s |
| 1adee28 | 840243 | 106.5M | 100 s | 196.6 s | 9.7, 14.3 | 1.47 | 18.0 | 170 to 180 s | 4.3M | 56 s |
| f321c34 | 840243 | 106.1M | 98 s | 145.4 s | 9.5, 12.7 | 1.33 | 16.3 | 118 to 128 s | 3.5M | 5 s |
| 1adee28 | median | 106.5M | 108 s | 196.6 s | 11.8, 14.3 | 1.16 | 18.0 | | | |
| f321c34 | median | 106.1M | 99 s | 145.4 s | 9.9, 12.7 | 1.33 | 15.7 | | | |

- **The runs show neither a cost nor a gain.** In each pair, the host withheld over four times as much from 0.6.0, which favours f321c34 in all but the ratio.
- **The move's time shows no clear change.** The ranges are almost the same, 128 to 218 s and 133 to 216 s. Every move took over twice its floor of 60 s.
- **The median ack ratio was higher, but lies within 0.6.0's range.** The 0.92 comes from a slow baseline, in the run with the busiest host. One run of f321c34 met the floor of 1.25, and it had the slowest baseline of the three.
- **The worst page p99 was about 2 lower in each pair.** The ranges do not overlap, but the quieter host may be the whole cause.
- A whole run's median CPU time fell from 7,841 to 6,695 s, with the shorter moves.

## Fault runs

Each had four cores of a shared machine.

| what | commit | result |
| --- | --- | --- |
| the 104 outside scripts for the bugs of 0.4.0 | 8c849de, or 8fc8331 on two of the seven sets of cores | all passed |
| seeds 84100001 to 84100100 of the simulation | 8c849de | all passed |
| `chaos`, seeds 84100777 and 930107151, on a quiet machine | 8c849de | passed |
| `chaos --seed 1469725491`, beside those | 8c849de | **failed,** by [a fault of its checker](../bugs/chaos-forbids-a-rival-taken-on-old-disks.md) |
| `demo`, from a fresh clone | 8c849de | passed |

[On a busy machine](../bugs/first-reads-of-a-cluster-are-slow.md), `chaos` has failed on slow first reads.
