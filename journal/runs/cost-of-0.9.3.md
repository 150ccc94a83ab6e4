# What the fixes of 0.9.3 cost a move

Two comparisons found no wrong or late answer and no failed call. [Together](#the-two-together) they neither prove a small cost nor rule one out.

## The first comparison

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

### What they show

Each run held 15,000 events a second and checked over 2.2 million answers. No write was refused or unanswered, no read failed, and no node was lost.
The stalls of writes [seen for 0.9.2](cost-of-0.9.2.md) did not come back. Every run's worst second fell in the move, and the worst of all had an ack p99 of 67 ms.

The later commit's median is 11% higher for the move's time, 28% for the worst page p99, and 37% for the ack p99 in the move.
All three lie inside the earlier commit's ranges, but only because of run 1, in which the host stole much CPU.
The earlier commit's two quieter runs moved faster, and with a lower ack p99, than every run of the later one.
The later commit's ack ratio lies above the earlier one's range in all three runs, though barely in run 6.
The host stole less CPU in every run of the later commit, so stolen CPU does not explain this.
The median CPU time of a whole run rose by 3%, from 5,070 to 5,233 s.

Pages in the warm-up were faster in every run of the later commit. The lower stolen CPU may have a part in that, and the second comparison did not repeat it.
Every run meets the floor for pages (30 ms), and every run misses those for the move (60 s) and the ack ratio (1.25).

### What they do not show

There are only three runs of each commit, and the earlier one varies by more than this gap from one comparison to the next.
In the two for 0.9.2, its medians were 91.5 and 86.0 s for the move, and 3.29 and 2.82 for the ack ratio. The later commit's medians here are about as good or better.
But those had other seeds, other virtual machines and a baseline of 30 s, so they do not clear it.

The two commits differ by the fixes of three releases. If there is a cost, these runs cannot say which change brought it.
Changes merged after dc1eb854 are measured only in the second comparison.

## A second comparison

18468e4a and 46a34783, which includes dc1eb854 and the fixes made since, took turns on a fresh virtual machine of the same kind:

```sh
bin/feedshift bench --scale box --shape standard --seed 84127 --baseline-s 15 --after-s 5 --out out/
```

Both were built first. The columns are as above, and no run is left out.

| run | commit | stolen CPU, s | load, s | move, s | page p99, worst 10 s | the same in the warm-up | ack p99 in the baseline and the move | their ratio | ack p99, worst second | wrong | late | failed calls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 18468e4a | 297 | 80 | 88.1 | 9.2 | 11.0 | 10.5, 27.6 | 2.634 | 42 | 0 | 0 | 0 |
| 2 | 46a34783 | 10 | 56 | 84.5 | 14.0 | 9.8 | 10.4, 29.4 | 2.822 | 39 | 0 | 0 | 0 |
| 3 | 18468e4a | 7 | 68 | 78.0 | 9.3 | 8.3 | 9.7, 23.7 | 2.434 | 49 | 0 | 0 | 0 |
| 4 | 46a34783 | 3 | 55 | 82.7 | 10.8 | 11.5 | 10.0, 29.4 | 2.930 | 257 | 0 | 0 | 0 |
| 5 | 18468e4a | 102 | 59 | 96.8 | 12.7 | 22.5 | 11.3, 37.9 | 3.345 | 137 | 0 | 0 | 0 |
| 6 | 46a34783 | 29 | 71 | 84.9 | 10.9 | 38.1 | 10.4, 30.0 | 2.871 | 58 | 0 | 0 | 0 |
| median | 18468e4a | 102 | 68 | 88.1 | 9.3 | 11.0 | 10.5, 27.6 | 2.634 | 49 | | | |
| median | 46a34783 | 10 | 56 | 84.5 | 10.9 | 11.5 | 10.4, 29.4 | 2.871 | 58 | | | |

**No answer was wrong or late, and no call failed. Each of the later commit's medians in the move lies inside the earlier one's range.**

Each run held 15,000 events a second, checked over 2.1 million answers, and lost no node.
The later commit's median is 4% lower for the move's time. It is 17% higher for the worst page p99, 6% for the ack p99 in the move, and 9% for the ack ratio.
The median CPU time of a whole run fell by 8%, from 5,172 to 4,751 s, which is inside the earlier commit's range too.
The host stole much CPU in runs 1 and 5, both of the earlier commit, so these runs show no gain. That commit's one quiet run moved faster, and with a lower ack p99, than every run of the later one.

Writes slowed briefly in both data centers at once in two moves. In run 4, of the later commit, the ack p99 was 257 ms in one second and 163 ms five seconds later, though little CPU was stolen.
In run 5, of the earlier commit, it was 137 ms. The disk was not sampled, and the cause is not known.
Every run meets the floor for pages, which leaves out the warm-up, and every run misses those for the move and the ack ratio.

## The two together

The first comparison's gaps in the medians of the move's time and of CPU time did not come back, and those in the ack p99 and its ratio were much smaller.
The later commit's medians for the worst page p99, the ack p99 and the ack ratio were higher both times.

The earlier commit's three runs with under 40 s of stolen CPU moved in 75.0 to 78.2 s. The later commits' six runs, all as quiet, took 82.7 to 88.4 s, which points to a cost.
But the earlier commit's four runs that were as quiet in the comparisons [for 0.9.2](cost-of-0.9.2.md) took 86.0 to 93.6 s.
The comparisons differ in seed, virtual machine and length of the baseline, and each has only three runs of a commit. So a cost of about a tenth of the move's time is neither shown nor ruled out.

Changes merged after 46a34783 are not measured. Neither are faults, other shapes or the full scale.
