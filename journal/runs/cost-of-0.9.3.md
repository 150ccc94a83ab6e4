# What the fixes of 0.9.3 cost a move

18468e4a (before the fixes of 0.9.1, 0.9.2 and 0.9.3) and dc1eb854 (with those made until then) took turns on one otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, as root:

```sh
bin/feedshift bench --scale box --shape standard --seed 69341 --baseline-s 20 --after-s 10 --out out/
```

Both were built first. The rows are in the order of the runs, and no run is left out. Latencies are in ms. Late answers are those that broke the rule `stale` or `behind`.
The worst second is that of either data center in `seconds.csv`, after the warm-up. Stolen CPU is from `/proc/stat`, summed over the cores and the whole run.

| run | commit | stolen CPU, s | load, s | move, s | page p99, worst 10 s | the same in the warm-up | ack p99 in the baseline and the move | their ratio | ack p99, worst second | wrong | late | failed calls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 18468e4a | 267 | 68 | 91.4 | 12.0 | 138.2 | 16.8, 33.3 | 1.985 | 67 | 0 | 0 | 0 |
| 2 | dc1eb854 | 6 | 62 | 88.4 | 9.2 | 16.9 | 9.9, 28.7 | 2.909 | 44 | 0 | 0 | 0 |
| 3 | 18468e4a | 38 | 65 | 78.2 | 9.2 | 114.2 | 10.4, 15.6 | 1.497 | 40 | 0 | 0 | 0 |
| 4 | dc1eb854 | 11 | 60 | 83.3 | 12.4 | 13.4 | 10.5, 28.2 | 2.683 | 65 | 0 | 0 | 0 |
| 5 | 18468e4a | 25 | 59 | 75.0 | 8.6 | 190.5 | 11.1, 20.6 | 1.861 | 39 | 0 | 0 | 0 |
| 6 | dc1eb854 | 15 | 59 | 86.8 | 11.8 | 29.3 | 10.8, 21.4 | 1.988 | 42 | 0 | 0 | 0 |
| median | 18468e4a | 38 | 65 | 78.2 | 9.2 | 138.2 | 11.1, 20.6 | 1.861 | 40 | | | |
| median | dc1eb854 | 11 | 60 | 86.8 | 11.8 | 16.9 | 10.5, 28.2 | 2.683 | 44 | | | |

**No answer was wrong or late, and no call failed. The later commit's medians in the move are worse, and these runs neither prove a cost nor rule one out.**

## What they show

Each run held 15,000 events a second and checked over 2.2 million answers. No write was refused or unanswered, no read failed, and no node was lost.
The stalls of writes [seen for 0.9.2](cost-of-0.9.2.md) did not come back. Every run's worst second fell in the move, and the worst of all had an ack p99 of 67 ms.

The later commit's median is 11% higher for the move's time, 28% for the worst page p99, and 37% for the ack p99 in the move.
All three lie inside the earlier commit's ranges, but only because of run 1, in which the host stole much CPU.
The earlier commit's two quieter runs moved faster, and with a lower ack p99, than every run of the later one.
The later commit's ack ratio lies above the earlier one's range in all three runs, though barely in run 6.
The host stole less CPU in every run of the later commit, so stolen CPU does not explain this.
The median CPU time of a whole run rose by 3%, from 5,070 to 5,233 s.

Pages in the warm-up were faster in every run of the later commit. The lower stolen CPU may have a part in that.
Every run meets the floor for pages (30 ms), and every run misses those for the move (60 s) and the ack ratio (1.25).

## What they do not show

There are only three runs of each commit, and the earlier one varies by more than this gap from one comparison to the next.
In the two for 0.9.2, its medians were 91.5 and 86.0 s for the move, and 3.29 and 2.82 for the ack ratio. The later commit's medians here are about as good or better.
But those had other seeds, other virtual machines and a baseline of 30 s, so they do not clear it.

The two commits differ by the fixes of three releases. If there is a cost, these runs cannot say which change brought it.
Changes merged after dc1eb854 are not measured. Neither are faults, other shapes or the full scale.
