# What the fixes of 0.9.1 cost a move

18468e4a (before the fixes) and 763fc682 (with them) took turns on one otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, as root:

```sh
bin/feedshift bench --scale box --shape standard --seed 91736 --baseline-s 30 --after-s 20
```

The rows are in the order of the runs. Latencies are in ms. Late answers are those that broke the rule `stale` or `behind`.

| commit | stolen CPU, s | load, s | move, s | page p99, worst 10 s | the same in the warm-up | ack p99 in the baseline and the move | their ratio | wrong | late | failed calls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18468e4a | 105 | 72 | 77.7 | 9.9 | 10.2 | 10.0, 19.2 | 1.91 | 0 | 0 | 0 |
| 763fc682 | 10 | 59 | 74.9 | 13.6 | 15.3 | 10.0, 20.4 | 2.03 | 0 | 0 | 0 |
| 18468e4a | 260 | 59 | 94.2 | 14.8 | 12.0 | 11.6, 34.6 | 2.97 | 0 | 0 | 0 |
| 763fc682 | 21 | 58 | 79.8 | 12.0 | 43.5 | 9.9, 28.7 | 2.91 | 0 | 0 | 0 |
| 18468e4a | 25 | 55 | 80.3 | 8.6 | 15.8 | 10.9, 27.0 | 2.48 | 0 | 0 | 0 |
| 763fc682 | 99 | 59 | 78.5 | 10.2 | 29.3 | 10.9, 18.3 | 1.68 | 0 | 0 | 0 |
| median of 18468e4a | 105 | 59 | 80.3 | 9.9 | 12.0 | 10.9, 27.0 | 2.48 | | | |
| median of 763fc682 | 21 | 59 | 78.5 | 12.0 | 29.3 | 10.0, 20.4 | 2.03 | | | |

**These runs show no cost to the move:** the later commit's medians for its time, worst page p99, ack p99 and ack ratio lie inside the earlier one's ranges, though three runs each, with more CPU stolen from the earlier commit, could hide a small one.
Every run of both commits meets the floor for pages (30 ms), and misses those for the move (60 s) and the ack ratio (1.25).
In the warm-up, which the overall figures leave out, the later commit's pages were slower in all three pairs, and the cause has not been looked for.
