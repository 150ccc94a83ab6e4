# The runs at `box` on the way to 0.12.0

The first sections have the last runs before the release. From "After the even load" on, they are the earlier runs behind [even-load](../even-load.md). Each series had one 32-core AMD EPYC virtual machine to itself. None had a wrong answer.

## The result

Release 0.9.3 (6846099f), 0a1cea23 and the first version (9171f172) took turns in this order, with `--seed 771207 --baseline-s 25 --after-s 5 --keep-list`. Each run had a new cluster and the final check, and no read failed and no write was refused.
Today's generator drove 0.9.3, through `--launcher`. The first version ran under its own `bench`. Between 0a1cea23 and this record, the product changed only in its watchers of counters.

| code | move, s | whole, s | ack p99, ms: baseline, move | ack ratio: move, whole, worst 10 s | page p50, and p99 in the worst 10 s | stolen CPU-s | load, s | the whole run's CPU-s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.3 | 85.0 | 85.0 | 10.2, 32.4 | 3.18, 3.18, 4.13 | 1.8, 12.5 | 56 | 72 | 5,400 |
| new | 51.0 | 75.2 | 9.3, 10.8 | 1.15, **1.36**, 1.62 | 2.0, 10.3 | 4 | 74 | 5,430 |
| first | 49.5 | 49.5 | 14.3, 28.9 | 2.02 | 3.1, 69.6 | 3 | 99 | 3,560 |
| 0.9.3 | 80.2 | 80.2 | 10.2, 29.4 | 2.89, 2.89, 3.80 | 1.7, 9.0 | 11 | 57 | 4,690 |
| new | 47.3 | 70.2 | 8.9, 10.6 | 1.19, **1.33**, 1.94 | 1.9, 12.4 | 2 | 71 | 5,040 |
| first | 54.8 | 54.8 | 14.5, 83.5 | 5.77 | 3.1, 403 | 14 | 113 | 3,590 |
| 0.9.3 | 76.6 | 76.6 | 9.9, 32.6 | 3.31, 3.31, 49.7 | 1.7, 10.4 | 3 | 63 | 4,630 |
| new | 49.6 | 67.7 | 9.2, 11.3 | 1.23, 1.22, 1.43 | 1.9, 9.3 | 3 | 78 | 5,270 |
| first | 49.3 | 49.3 | 14.3, 93.2 | 6.50 | 2.9, 41.7 | 2 | 104 | 3,490 |

- All three new runs meet the floors until the cutover, and two miss the ack ratio until the third copy. The move's pace is the same as in [the series before](#after-the-even-load), which had a run of 1.38, so take that as luck with the disk and not as a gain.
- **The first version is better in two ways.** It has all copies verified after 49 to 55 s, where today's code needs 68 to 75, and its whole run takes a third less CPU. It builds all copies at once, and pays for that in pages and writes that miss their floors in every run.
  Its feeds' entries did not yet [stand alone](../standalone-entries.md), so it writes far less, and it has no spare list copies and no hot sets to keep. The CPU includes each version's own generator, and I did not divide it up.
- **0.9.3 loads the history sooner,** in 57 to 72 s against 71 to 78, and its median page is 0.2 ms quicker.
- The time left was again too high in the first half of the move, and at worst 2.2 times. It was right within 2 s in the last two tenths.

## The other workloads

These ran once each on 8e86c7cc, with `--seed 771206 --baseline-s 25 --after-s 5 --keep-list`, a new cluster and the final check. The first three had no failed call.

| workload | move, s | whole, s | ack p99, ms: baseline, move | ack ratio: move, whole, worst 10 s | page p99, worst 10 s | stolen CPU-s | load, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--shape stars` | 84.5 | 113.5 | 10.6, 21.1 | **1.99**, **1.87**, **3.25** | **38.4** | 73 | 110 |
| `--shape social` | 140.8 | 186.7 | 9.7, 18.4 | **1.91**, **2.01**, **17.7** | **55.6** | 5 | 101 |
| `--starve all` | 59.1 | 107.3 | 44.3, 46.8 | 1.06, 1.04, 1.13 | 9.9 | 4 | 97 |
| `--listeners 10000` | [`bench` failed](#ten-thousand-watchers) | | | | | 3 | |

- **Both shapes miss the page p99, which they met with 0.9.0** (19.6 and 13.1 ms, in moves of 102 and 212 s). One run each cannot say how often.
- With `stars`, acknowledgements stayed at 10 to 15 ms for 42 s, and then rose to 17 to 48. With `social`, they reached 267 ms about 70 s into the move, and 173 during the third copy, on a quiet host. Both write more than `standard`, so the disk's slow spell is my guess. These runs did not count its stalls.
- The heavy senders of `stars` were never refused. The import fell up to 29 s behind.
- With `social`, the list nodes had room for only 1.13 copies of a shard.
- Beside starved machines the move took half as long as with 0.11.0. Its ack ratio says little, since a starved log leader sets both figures. There was no run with `--starve none` beside it, so the floor of 15% is still not shown.
- No log leader left its disk as [stalling](../a-stalling-log-disk.md) in any of the three.
- The time left was too high by up to 2.7 times with `social`, and 2.0 beside starved machines. The model has not been changed.

The recorded trace did not fit into the time, and `--no-throttle` ran only in [the trials](#trials).

### Ten thousand watchers

**`bench --listeners 10000` gave no result, in two runs of two,** because the benchmark itself threw an exception at the end. I kept the message only of the second, on 0a1cea23 with a baseline of 10 s.

`Listeners.finish` closes every watcher's channel, and Netty answered "channel not registered to an event loop". So at least one watcher never had a socket. The process's limit on open files is my guess, and I did not confirm it. The benchmark does not look at whether a watcher could connect.

That line comes after the two checks. So in the second run both streams had given as many events as were saved, and each open watcher had the same counters as a fresh read. **How many were open is not known,** and the final check of the feeds did not run.
Every copy was verified after 66 s. The last progress lines had a page p99 of 9 ms, an ack p99 of 12 and no wrong answer.

## The third copy's rate

The guess was that 55% in place of 70% would bring the ratio until the third copy under 1.25. **The gain was too small to measure, so the rate stays.**

These moves of da425fc3 shared one history, with a baseline of 12 s and no final check. All but the first followed a rollback, with new row processes. That commit has the switches and scripts, and main keeps it only in its history.

| rate | move, s | whole, s | baseline's ack p99, ms | ack ratio: move, whole | a second's ack p99 in the third copy: median, mean | stolen CPU-s |
| --- | --- | --- | --- | --- | --- | --- |
| 50%, on a busy host | 72.9 | 103.1 | 11.8 | 1.43, 1.51 | 18.0, 17.8 | 266 |
| 70% | 54.7 | 74.1 | 9.5 | 1.12, 1.17 | 11.6, 11.5 | 4 |
| 50% | 49.0 | 75.8 | 9.0 | 1.15, 1.21 | 11.3, 11.6 | 1 |
| 70% | 56.1 | 76.0 | 9.1 | 1.31, 1.34 | 11.9, 12.7 | 2 |
| 40% | 51.9 | 82.7 | 9.0 | 1.36, 1.33 | 10.7, 11.3 | 18 |

- At 50% the third copy takes 7 s longer, and is about 0.5 ms gentler. At 40% it takes 11 s longer, and is about 1 ms gentler. The ratio until the cutover, which the rate cannot touch, differs by more than that from run to run, and decided each result.
- **The third copy costs about 120 CPU-s at any rate,** and only about a tenth of that runs on idle threads. The row nodes' background threads take 25 to 29, their compilers 25 to 28, their network and other threads 31 to 35, and the list nodes' digests 16 to 17. Some of that is the cost of serving from the row store.
- The compilers' share is the same at each rate, so less work is more promising than a slower copy.

An earlier series of six such runs is nearly all lost, since its script printed more than was kept. Its host was very busy: the first run did not end in seven minutes, and the second took 105 and 140 s at 50%, with 1,217 CPU-s stolen.

## After the even load

Release 0.9.3 (6846099f) and fa9bc75e took turns, with the same generator and `--seed 120417 --baseline-s 25 --after-s 5 --keep-list`. Each run had a new cluster and the final check, and no call failed.
The candidate has all of 0.12.0's changes until then, so this is not the gain of one entry.

| code | move, s | whole, s | ack p99, ms: baseline, move | ack ratio: move, whole, worst 10 s | page p99, worst 10 s | stolen CPU-s | load, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.3 | 74.5 | 74.5 | 10.1, 28.2 | 2.79, 2.79, 3.75 | 9.0 | 138 | 76 |
| new | 51.3 | 74.7 | 9.2, 10.5 | 1.14, **1.35**, 1.70 | 9.4 | 3 | 74 |
| 0.9.3 | 78.8 | 78.8 | 9.8, 30.5 | 3.11, 3.11, 4.13 | 9.3 | 8 | 65 |
| new | 58.1 | 79.0 | 9.2, 12.7 | **1.38**, **1.43**, **3.61** | 10.3 | 11 | 77 |
| 0.9.3 | 78.8 | 78.8 | 10.6, 27.9 | 2.64, 2.64, 3.22 | 8.6 | 4 | 55 |
| new | 49.3 | 68.8 | 10.2, 10.9 | 1.07, 1.12, 1.25 | 9.3 | 3 | 78 |
| new, `--shape app` | 57.6 | 80.2 | 9.6, 12.3 | **1.28**, **1.47**, 1.83 | 20.6 | 18 | 82 |

- The second run missed its ratio by seven seconds near the end of its builds, one of them at 60 ms. That is where the disk's slow spell usually comes.
- **The third copy is now the worst stage,** at 12 to 19 ms a second in three runs of four. Its rate of 70% is probably too high. `whole_s` has 5 s to spare in the worst run, so 55% should be tried. [That gained little](#the-third-copys-rate).
- The seconds in which the copies turn live no longer stand out.
- **The time left is now too high in the first half** of a move here, by up to 1.8 times, and right within 5 s in the last three tenths. The old rates were too low by about as much. The model counts six row nodes on the machine where four build, which should be mended next.

| true time left in the first run, s | 46 | 41 | 36 | 31 | 26 | 20 | 15 | 10 | 5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| shown, s | 69 | 52 | 49 | 52 | 42 | 29 | 20 | 10 | 6 |
| shown progress, at each tenth | 0.06 | 0.14 | 0.22 | 0.30 | 0.37 | 0.46 | 0.56 | 0.70 | 0.84 |

## Trials

They had a baseline of 10 to 20 s, no `finish` and no final check, and a script sampled all threads each second. A *warm* run followed a rollback on the cluster of the line above, with new row processes.
Where a cell has slashes, those settings took turns inside the move. "Stolen" is the CPU-seconds that the machine lost to its host.

| commit | settings | move, s | whole, s | baseline's ack p99, ms | ack ratio: move, whole | page p99, worst 10 s | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9f6fb08c | 0.11.0's; the third copy at 40/100/200% | 65.3 | 93.8 | 9.5 | 1.29, 1.41 | 10.4 | 10 |
| | warm; no pauses; the log at 0.2; 4 reads; 150%; 2/4 writes, 10/24 cores | 48.2 | 69.0 | 9.5 | 2.22, 1.91 | 8.8 | 7 |
| | warm; no pauses; 8 builders; 200%; 2/4 writes, 10/18 cores | 43.2 | 68.0 | 9.7 | 1.35, 1.57 | 14.4 | 12 |
| | warm; no pauses; three builds on 16 cores | 60.8 | 60.8 | 9.2 | 3.27, 3.27 | 12.6 | 1 |
| 18cb01ef | stalls add up; the log at 0.2; 3 reads; 40%. Artificial loads raised its baseline | 53.7 | 89.5 | 10.4 | 1.18, 1.19 | 12.1 | 21 |
| | warm; idle compilers; the log at 0.14; 1.2 writes; 70% | 65.3 | 86.7 | 9.5 | 1.26, 1.23 | 7.9 | 2 |
| | warm; the log at 0.2; 70%; 10/7/16 cores | 55.9 | 82.3 | 9.0 | 1.31, 1.41 | 11.5 | 16 |
| e7fd5158 | the log at 0.18; 70%; smaller row files | 60.1 | 86.5 | 9.6 | 1.34, 1.36 | 10.0 | 31 |
| | warm; **`--no-throttle`** | 30.5 | 52.9 | 8.9 | 2.76, 2.49 | 29.6 | 1 |
| | warm; **a row node of each side is killed** 8 s into the move | 59.1 | none | 9.5 | 1.27, 1.19 | 8.4 | 2 |
| 1223e928 | one part of 12 cores; a very busy host | 84.6 | 122.5 | 14.1 | 1.85, 2.06 | 24.4 | 723 |
| | one part of 10 cores; a host that was busy for the first half | 63.3 | 83.8 | 17.5 | 1.22, 1.13 | 23.2 | 167 |
| | 12 cores; **`--starve none`** | 62.8 | 82.7 | 10.6 | 1.26, 1.24 | 10.0 | 1 |
| | 12 cores; **`--starve row,list`** | 82.2 | 128.6 | 10.8 | 1.44, 1.33 | 12.8 | 2 |

- **Without the throttle** the move is twice as quick, and writes take 2.8 times as long. So the specification's first hazard is real, and the throttle is what cures it.
- **With a dead row node the move ends,** and no call failed. The east lost one of its two builders, so the third began from nothing, and that side took 59 s. The west lost the node that was to follow, and took 49.
- **Beside a starved row node and list node the move was 31% longer,** where 15% is allowed. Control did leave the starved row node for the third copy, and did not wait for the starved list node.
  All of the loss was in the builds of the two sound nodes, 48 s for 27, while the ack p99 was at 16 to 56 ms for half a minute. That looks like a slow spell of the disk, but this run did not count the pauses.
  The starved node then took 47 s for the third copy.

The trials' switches and scripts are in those four commits, which main keeps only in its history.
