# What the fixes of 0.9.2 cost a move

18468e4a (before the fixes of 0.9.1 and 0.9.2) and f2eb4c85 (with those made until then) took turns on one otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, as root:

```sh
bin/feedshift bench --scale box --shape standard --seed 47219 --baseline-s 30 --after-s 20 --out out/
```

The rows are in the order of the runs. Latencies are in ms. Late answers are those that broke the rule `stale` or `behind`.
The worst second is that of either data center in `seconds.csv`, after the warm-up.

| commit | stolen CPU, s | load, s | move, s | page p99, worst 10 s | the same in the warm-up | ack p99 in the baseline and the move | their ratio | ack p99, worst second | wrong | late | failed calls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18468e4a | 586 | 83 | 104.4 | 52.0 | 299.0 | 12.4, 53.5 | 4.33 | 216 | 0 | 0 | 0 |
| f2eb4c85 | 346 | 59 | 97.2 | 16.1 | 136.2 | 10.6, 46.1 | 4.34 | 118 | 0 | 0 | 0 |
| 18468e4a | 7 | 56 | 88.9 | 9.5 | 69.1 | 10.6, 30.2 | 2.84 | 47 | 0 | 0 | 0 |
| f2eb4c85 | 295 | 58 | 87.8 | 27.8 | 65.5 | 32.3, 1,663.0 | 51.56 | 2,572 | 0 | 0 | 2,048 |
| 18468e4a | 14 | 66 | 91.5 | 9.5 | 30.5 | 9.7, 32.0 | 3.29 | 50 | 0 | 0 | 0 |
| f2eb4c85 | 4 | 57 | 80.1 | 8.9 | 12.9 | 9.7, 29.2 | 3.00 | 48 | 0 | 0 | 0 |
| median of 18468e4a | 14 | 66 | 91.5 | 9.5 | 69.1 | 10.6, 32.0 | 3.29 | 50 | | | |
| median of f2eb4c85 | 295 | 58 | 87.8 | 16.1 | 65.5 | 10.6, 46.1 | 4.34 | 118 | | | |

**These runs show no cost to the move's time, but one run of the later commit had 2,048 failed calls, and their cause is not known.**
All of them fell in the move. Around seconds 97 and 98, writes took about 2.5 s in both data centers at once, and the run's slowest post took 2.5 s to show.
Bench counts a write as failed after 2 s without an answer, so these were probably such writes, but neither the calls' kinds nor the nodes' logs were kept.
The pages' worst window was elsewhere, from second 48. A stall of the disk that both sides share would fit this, but nothing shows one, and a fault of the later commit is not ruled out.

The later commit's medians for the worst page p99, the ack p99 and the ack ratio are higher. The first two lie inside the earlier one's ranges, and the ratio lies just above its range.
The host stole much CPU in two runs of the later commit and in one of the earlier. In the three quiet runs the two commits' latencies are alike, but only one of those is of the later commit, so a small cost could hide.
Every run but the first meets the floor for pages (30 ms), and every run misses those for the move (60 s) and the ack ratio (1.25).

Changes that were merged after f2eb4c85 are not measured here. One of them, 764a26ca, weighs live writes by their recent fan-out, and so lies on the path of live writes.

## Faults in the middle of a move

`bin/feedshift bench --scale box --faults all` was not run, so this page says nothing about what faults cost in this release.
