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

## A second comparison

18468e4a and 1ccd427d, which includes 764a26ca, took turns on a fresh virtual machine of the same kind. The command was the same, but with `--seed 58113`.
Beside each run, `/proc/stat` and the data disk's line of `/proc/diskstats` were read once a second. Both data centers share that disk, which has ext4 mounted with `discard`.

| run | commit | stolen CPU, s | load, s | move, s | page p99, worst 10 s | the same in the warm-up | ack p99 in the baseline and the move | their ratio | ack p99, worst second | wrong | late | failed calls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 18468e4a | 258 | 79 | 81.0 | 11.7 | 58.1 | 14.4, 21.1 | 1.47 | 67 | 0 | 0 | 0 |
| 2 | 1ccd427d | 6 | 56 | 74.8 | 9.2 | 24.3 | 9.8, 20.7 | 2.12 | 59 | 0 | 0 | 0 |
| 3 | 18468e4a | 16 | 55 | 93.6 | 11.6 | 26.9 | 10.0, 315.4 | 31.59 | 1,090 | 0 | 0 | 0 |
| 4 | 1ccd427d | 6 | 56 | 81.4 | 9.5 | 16.2 | 10.9, 30.8 | 2.82 | 71 | 0 | 0 | 0 |
| 5 | 18468e4a | 11 | 56 | 86.0 | 13.1 | 12.8 | 10.8, 30.5 | 2.82 | 43 | 0 | 0 | 0 |
| 6 | 1ccd427d | 8 | 59 | 86.8 | 10.0 | 15.9 | 10.4, 30.8 | 2.96 | 60 | 0 | 0 | 0 |
| median | 18468e4a | 16 | 56 | 86.0 | 11.7 | 26.9 | 10.8, 30.5 | 2.82 | 67 | | | |
| median | 1ccd427d | 6 | 56 | 81.4 | 9.5 | 16.2 | 10.4, 30.8 | 2.82 | 60 | | | |

**These runs show no cost of the fixes, and no call failed. Writes stalled once, for about 1.1 s in both data centers, and this time on the earlier commit.**
So a stall of both sides' writes can happen without the fixes. The stall of 2.5 s did not come back, and these runs cannot tell whether it had the same cause.

Each median of the later commit lies inside or below the earlier one's range. There are only three runs of each, and the host stole more CPU in every run of the earlier commit, so they show no gain either.
Every run meets the floor for pages, and every run misses those for the move and the ack ratio.

### The machine around each run's worst second

Every run's worst second of acknowledgements fell in the move. Each cell gives the second before it, that second, and the one after.
The readings' seconds begin up to 0.73 s before bench's (0.30 s in run 3), so the worst second reaches into the third figure.
Stolen time and iowait are summed over the 32 cores, and the disk's times over its requests. All times are in ms.

| run | worst second | ack p99, worse side | stolen | iowait | written, MiB | discarded, MiB | time writing | time discarding | time flushing | flushes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 114 | 20 / 67 / 19 | 80 / 50 / 70 | 3,610 / 3,810 / 4,340 | 63 / 60 / 69 | 0 / 0 / 13 | 9,239 / 9,612 / 11,125 | 8 / 13 / 28 | 805 / 818 / 835 | 2,690 / 2,560 / 2,447 |
| 2 | 109 | 16 / 59 / 22 | 20 / 30 / 40 | 3,000 / 3,450 / 3,850 | 61 / 99 / 81 | 0 / 0 / 60 | 7,729 / 7,979 / 10,393 | 5 / 20 / 82 | 769 / 773 / 846 | 3,204 / 2,820 / 2,499 |
| 3 | 102 | 46 / 1,090 / 549 | 150 / 20 / 30 | 7,880 / 8,310 / 10,430 | 299 / 159 / 80 | 0 / 0 / 0 | 20,863 / 20,449 / 18,108 | 25 / 6 / 194 | 960 / 850 / 948 | 817 / 685 / 251 |
| 4 | 94 | 41 / 71 / 45 | 30 / 20 / 30 | 7,660 / 8,140 / 7,970 | 277 / 329 / 326 | 0 / 0 / 0 | 20,745 / 20,309 / 20,284 | 14 / 32 / 14 | 937 / 915 / 947 | 833 / 1,025 / 1,071 |
| 5 | 103 | 33 / 43 / 38 | 10 / 20 / 50 | 7,610 / 7,540 / 6,260 | 342 / 330 / 486 | 0 / 0 / 50 | 21,438 / 20,992 / 16,497 | 12 / 11 / 42 | 957 / 920 / 888 | 1,040 / 1,155 / 1,673 |
| 6 | 97 | 40 / 60 / 34 | 30 / 10 / 10 | 7,730 / 8,330 / 7,770 | 371 / 307 / 363 | 0 / 0 / 0 | 20,485 / 21,777 / 21,559 | 9 / 25 / 11 | 937 / 938 / 940 | 1,062 / 970 / 1,012 |

**The stall of run 3 came with a slow disk, and not with stolen CPU.** The disk spent about as much time writing and flushing as just before, but what it wrote fell from 299 to 80 MiB a second, and a flush's mean time rose from 1.2 to 3.8 ms.
One second later it wrote 301 MiB again, and the ack p99 was 75 ms. The east's pages had a p99 of 6.4 ms in the worst second.
The stall's later second had the run's highest iowait and discarding time after the warm-up, though less than 1 MiB was discarded. Run 4, however, spent 210 ms discarding in a second whose ack p99 was 11 ms.
The readings do not show why the disk slowed: it may have been the host, or what Feedshift asked of the disk.
