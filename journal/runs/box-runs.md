# Runs at `box` scale

## Release 0.2.0

Both data centers and the generator shared one otherwise idle 32-core AMD EPYC virtual machine, as an ordinary user, with 78 GiB of heaps and caches.
Each pair of rows, and the last three, had a fresh machine. Times are in ms unless marked. "Cut off" means that our own time limit ended the run, so it has
only progress lines and no final check. **No run met all the floors.** The planned three seeds of each shape, alternating with 0.1.0, were not run.

| commit | shape, seed | baseline and after | load | move | worst page p99: run; baseline, move, after | ack ratio | visible | outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 35aaed4 | `standard`, 7101 | 40 s | about 300 s | over 110 s | 30 to 37 for 5 s while verifying | | | cut off |
| 35aaed4 | `stars`, 7102 | 40 s | about 320 s | 70% after about 90 s | up to 22 for 5 s in the last minute | | | cut off |
| just before ec6d725 landed, with its change | `standard`, 7103 | | | | | | | a mistyped command; nothing ran |
| the same | `stars`, 7104 | 15 s | about 285 s | 87% after 80 s | up to 149 for a second | acks of 2 s | | cut off; unanswered writes |
| 9b95ea2 | `standard`, 7105 | 60 s | 146 s | 86.3 s | 52.7; 9.1, 31.7, 12.9 | 1.17 | 346 | 0 wrong, 0 failed calls |
| 9b95ea2 | `stars`, 7106 | 60 s | about 190 s | about 330 s | 300 to 830 for 5 s, then failed reads | | | 503s to other users; cut off in the final check |
| ebe1bea | `stars`, 7107 | 30 s | 144 s | 194.6 s | 856; 12.0, 856, 126 | 3.98 | 2,671 | 0 wrong, 0 failed calls |
| ebe1bea | `app`, 7108 | 30 s | 125 s | 123.3 s | 58.1; 9.2, 41.0, 22.9 | 1.84 | 412 | 0 wrong, 0 failed calls |
| 2d98a11 (0.1.0) | `standard`, 7105 | 30 s | about 150 s | 59% after about 20 s | 35 for 5 s, with acks of 215 | | | cut off |

### What changed

- **The load** was held back by flow control, with the machine 70% idle. It halved after 182a1a3 and 6378feb, and eight threads for the list node.
  We did not measure those apart. A profile of the list node at a fifth of the size showed no single hot spot.
- **Scratch files stalled the logs.** With row heaps of 1.25 GiB, six row nodes spilled to the disk that holds the logs. The processors waited for it 45% of the time,
  and acks took 1 to 2 s. From 9b95ea2, `local` gives what gateways and caches cannot use to the row heaps (5.6 GiB), and the spool may use it.
  In the next `standard` move, that wait stayed at or below 8%. `stars` still had one such stall in each move.

### What is left

- **`finish`.** The worst window of `standard` and `app` lies around it. The slow pages waited mostly for the gather, when the row files had just left the page cache.
  A row copy takes 3.3 GB, against 1.8 GB in 0.1.0, and a node's cache is now 1.75 GiB. We did not try a larger cache.
- **The first seconds of a move** gave 31.7 and 41.0 ms, spread over all stages.
- **The move's length.** In `standard` the replay took 54 s, the chase 6 s, and the rehearsal of reads, beside verification, 21 s. Control's pace was 1 for the last two thirds.
  The machine stayed about 28% idle, where `Headroom` allows a sixth of the time, so that is the likely limit.
- **`stars`.** Pages waited 860 ms for the list store's row and gather, in a window where the stores lagged by 0.9 s. The pace then stayed at its floor for about a minute, held by acks,
  even once the machine was 60% idle. Control warned that the list store was nearly full. A collector short of room would explain the pages, but we did not record collections.
  On the row store a burst of the heavy senders left the machine 11% idle, since six copies apply it, and page p99 was 126 ms.

## Release 0.1.0

Both data centers and the generator share one 32-core AMD EPYC virtual machine and its one disk
(ext4). Heaps total 50 GiB, or 78 GiB from 9171f17 on. Nothing else ran in the machine, and most of its
memory had been touched beforehand. Each series used another machine of that kind. Times are in ms unless marked.

**At 12cea88 the goals are met on a quiet machine, and missed on a host that withholds much CPU time.** [mock-moves](../mock-moves.md),
[sharing-cores](../sharing-cores.md) and [heap-pages](../heap-pages.md) have the causes.

## The latest comparison: 12cea88 against [the baseline](../baseline.md), 9171f17

`bin/feedshift bench --scale box --seed N --warm-up-s 10 --baseline-s 20 --after-s 15`, in the order shown, with the whole final check.
No run had a wrong answer, a refused write or a failed read.

| commit | seed | load | move | worst page p99: before, move, finish, after | ack p99: before, move | cutover | CPU time withheld by the host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9171f17 | 601 | 212 s | 120.0 s | 130, **713**, 134, 59.6 | 114, 367 | 648 | 2,626 s |
| 12cea88 | 601 | 210 s | 89.6 s | 8.9, **103**, 30.3, 57.3 | 14.8, 70.1 | 13.4 | 1,160 s |
| 9171f17 | 602 | 160 s | 56.3 s | 8.5, **287**, 31.9, 14.1 | 16.5, 44.0 | 11.7 | 269 s |
| 12cea88 | 602 | 148 s | 58.5 s | 5.9, **22.3**, 10.9, 13.0 | 14.3, 21.1 | 12.5 | 185 s |
| 9171f17 | 603 | 119 s | 43.7 s | 24.6, **391**, 19.7, 13.2 | 20.2, 77.8 | 7.3 | 366 s |
| 12cea88 | 603 | 164 s | 40.0 s | 22.7, **16.8**, 21.9, 10.4 | 26.0, 15.7 | 7.7 | 134 s |

The median worst page p99 in the move fell from 391 to 22.3 ms, below the baseline's range. The move is no faster. This was the busiest host of any series, and in each pair it
withheld more from the baseline, so the factor overstates the gain. Seed 603's good ack ratio comes from a disturbed baseline. What limits the figures here is that a withheld core stalls whichever
loop is on it, which no pace of ours prevents. The budget did not allow another series.

## On quiet machines

![Page and ack p99 through the move, for seed 611](../../docs/box.svg)

No answer was wrong. The second series ran on a slower 32-core machine, with an uncommitted early form of the same changes and a final check of 1,000 feeds.

| code and machine | seeds | move | worst page p99 in the move | ack ratio | cutover |
| --- | --- | --- | --- | --- | --- |
| d7735f0, 20 cores of a faster EPYC, short phases, `--keep-list`; a final check of 500 feeds in the first two | 31, 32, 33 | 36.4, 37.1, 40.5 s | 6.7, 6.6, 7.5 | 1.02, 1.02, 1.06 | 5.1, 5.8, 6.6 |
| early mock moves, 1 to 20 s withheld | 501, 502, 503 | 44.3, 37.0, 45.2 s | 9.7, 9.8, 13.6 | 1.21, 1.14, **1.30** | 7.9, 7.7, 7.9 |
| 37404a0, all 32 of the faster cores, the whole workload | 611 | 26.0 s | 6.3 | **1.26** | 4.6 |

[The control runs](figures-of-0.2.0.md#control-runs-and-higher-rates) followed on that machine.

## The comparison before: 9e00134 against 9171f17

`bin/feedshift bench --scale box --seed N --warm-up-s 10 --baseline-s 20 --after-s 20`, in the order shown, with both
final checks cut to 10,000 feeds. No run had a wrong answer, a refused write or a failed read.

| commit | seed | load | move | worst page p99: before, move, finish, after | ack p99: before, move | cutover | CPU time withheld by the host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9171f17 | 401 | 135 s | 58.7 s | 7.1, **150**, 14.8, 10.3 | 14.8, 34.3 | 11.5 | 14 s |
| 9e00134 | 401 | 135 s | 59.7 s | 6.3, **25.9**, 12.7, 9.9 | 14.5, 20.0 | 10.1 | 53 s |
| 9171f17 | 402 | 134 s | 67.3 s | 13.2, **72.7**, 39.4, 19.3 | 19.1, 38.7 | 23.6 | 382 s |
| 9e00134 | 402 | 169 s | 70.5 s | 7.3, **25.3**, 18.9, 11.9 | 14.7, 23.6 | 27.1 | 198 s |
| 9171f17 | 403 | 120 s | 70.8 s | 7.8, **42.5**, 31.7, 28.7 | 14.8, 27.5 | 55.7 | 264 s |
| 9e00134 | 403 | 161 s | 72.3 s | 7.2, **30.7**, 12.5, 11.0 | 14.6, 23.0 | 8.8 | 129 s |

The median worst page p99 fell from 72.7 to 25.9 ms, below the baseline's range. The move is no faster, and two loads
were 35 to 41 s slower, perhaps because the heaps take their pages meanwhile.

**This is worse than f054b89's series below**, where the host withheld 4 to 33 s a run. Here it withheld more, and the
baseline's own moves took 59 to 71 s, against 45 to 54 s in its first series. But the code changed too, so I cannot put it
all down to the host. Seed 401's worst seconds came where row nodes turn live, and 570e72a had since given their compilers a
second thread, on evidence from a faster machine alone. The next thing to run is 9e00134 against f054b89 on a quiet host.
Headroom also ignores time that the host withholds.

## On the way there, on 32 cores

c5d1aa8 ran with phases of 10 s and a final check of 2,000 feeds. f054b89 ran with 8, 10 and 5 s and 1,000 feeds, in turn
with a copy whose `Headroom` rises between 0.25 and 0.6. None had a wrong answer, a refused write or a failed read.

| commit | seed | load | move | worst page p99 | ack p99 against before | cutover | CPU time withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c5d1aa8 | 301 | 148 s | 47.8 s | 126 | 1.89 | 26.4 | 17 s |
| c5d1aa8 | 302 | 134 s | 41.6 s | 69.1 | 1.70 | 10.5 | 8 s |
| c5d1aa8 | 303 | 117 s | 37.8 s | 81.9 | 1.81 | 16.8 | 3 s |
| more headroom | 311 | 153 s | 61.9 s | 12.6 | 1.13 | 8.6 | 20 s |
| f054b89 | 311 | 151 s | 47.3 s | 11.1 | 1.27 | 14.0 | 7 s |
| more headroom | 312 | 141 s | 58.6 s | 14.5 | 1.20 | 8.8 | 33 s |
| f054b89 | 312 | 142 s | 48.2 s | 13.1 | 1.19 | 9.6 | 7 s |
| more headroom | 313 | 119 s | 52.6 s | 10.9 | 1.13 | 7.9 | 4 s |
| f054b89 | 313 | 108 s | 47.3 s | 24.6 | 1.23 | 10.5 | 5 s |

## Rounds on part of a faster, shared machine

Seed 1, `--keep-list`, phases of 3 to 15 s, and a final check of 300 feeds. Each round adds about 2M entries at the usual rate.
Other work used the remaining cores, the memory and the disk. *Warm* nodes had made a move before. No round had a wrong answer.

| code | cores | entries | move | worst page p99 | ack p99 against before | note |
| --- | --- | --- | --- | --- | --- | --- |
| cb5e370 | 22 | 102M | 42.0 s | 92.2 | 1.69 | |
| with heap pages | 22 | 104M | 25.4 s | 68.6 | 4.42 | 62,584 writes refused after the list nodes' restart |
| 583487c | 22 | 106M | 25.7 s | 799 | 1.31 | 81,813 refused |
| niceness 10 for all | 22 | 107M | 22.0 s | 107 | 2.26 | 296,479 refused, 195 reads failed |
| c5d1aa8 | 22 | 109M | 25.5 s | 9.7 | 1.32 | 424,947 refused, 505 reads failed |
| with 20b8585 | 22 | 102M | 27.3 s | 21.4 | 1.51 | none refused from here on |
| the same | 22 | 103M | 26.7 s | 12.2 | 1.76 | |
| the same, short turns | 22 | 105M | 28.9 s | 8.1 | 2.64 | warm |
| the same | 22 | 107M | 23.7 s | 18.3 | 1.48 | warm |
| a throttle that learns the usual noise | 18 | 101M | 30.3 s | 375 | 8.66 | it learnt the load's, and hardly throttled; dropped |
| f054b89 | 18 | 102M | 41.8 s | 8.3 | 1.15 | |
| the same | 18 | 104M | 43.4 s | 9.5 | 4.14 | syncs of up to 90 ms |
| the same, short turns | 18 | 106M | 48.1 s | 10.1 | 3.20 | |
| the same, `--no-throttle` | 18 | 108M | 29.3 s | 432 | 9.81 | |
| 34718c0, headroom 0.2 to 0.55, directory written back | 18 | 102M | 66.6 s | 48.6 | 5.26 | slow syncs, and live steps long uncompiled |
| the same | 18 | 105M | 57.1 s | 10.4 | 1.10 | |
| the same, short turns | 18 | 107M | 35.2 s | 25.7 | 2.64 | warm; the generator ran 115 ms late |
| the same | 18 | 109M | 34.6 s | 7.0 | 0.97 | warm |
| the same, short turns | 18 | 111M | 36.9 s | 7.9 | 1.03 | warm |
| the same | 18 | 113M | 36.2 s | 6.4 | 1.05 | warm |
| 9a2ac69 and the launcher of fc99952 | 22 | 102M | 52.9 s | 930 | 56.8 | the disk slowed to 450 MB/s, then stalled for a second |
| the same, `--no-throttle` | 22 | 104M | 26.0 s | 11.7 | 1.25 | |
| the same, both rates twice | 22 | 107M | 30.0 s | 6.7 | 1.06 | warm |
| with two compiler threads | 22 | 110M | 35.5 s | 7.6 | 1.09 | |
| the same | 22 | 112M | 34.5 s | 7.0 | 1.07 | |
| the same, events four times | 22 | 118M | 45.8 s | 9.3 | 1.15 | warm, as are all below |
| pages four times | 22 | 122M | 36.7 s | 6.8 | 1.05 | |
| `--unbatched`, a quarter of the pages | 22 | 124M | 35.9 s | 305 | 1.05 | median page 55 ms on the list store, 291 on the row store |
| both rates four times | 22 | 130M | 45.9 s | 9.3 | 1.06 | |
| the same, `--no-throttle` | 22 | 137M | 27.8 s | 52.5 | 1.40 | |
| both rates eight times | 22 | 165M | 131 s | 2,474 | 101 | 14 writes unanswered; a probe took 4.0 s, with its own round trips |

## An earlier comparison: 9171f17 against e4d048b

`bin/feedshift bench --scale box --seed N --warm-up-s 10 --baseline-s 10 --after-s 10`, in the order shown.
To save time, both commits' final check was cut from 100,000 random feeds to 10,000 (`Sample.RANDOM`).
Each commit used its own default heaps, so **part of the gain is bought with 28 GiB more memory**.
Every run kept 15,000 events and about 1,000 pages a second, and none had a failed read.

| commit | seed | entries | move | worst page p99: before, move, finish, after | ack p99: before, move | cutover | visible in | refused writes | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e4d048b | 201 | 102.1M | 63.0 s | 8.8, **75.8**, 26.1, 15.6 | 9.7, 77.3 | 90.4 | 489 | 51,160 | 0 |
| 9171f17 | 201 | 102.1M | 45.3 s | 6.1, **53.5**, 18.3, 10.9 | 14.6, 26.4 | 9.9 | 303 | 0 | 0 |
| e4d048b | 202 | 102.6M | 65.1 s | 6.9, **4,686**, 22.0, 20.0 | 9.9, 5,997 | 285 | 5,702 | 482 | **3**, stale |
| 9171f17 | 202 | 101.9M | 46.6 s | 8.5, **324**, 18.7, 12.2 | 15.0, 85.5 | 26.8 | 692 | 0 | 0 |
| e4d048b | 203 | 101.9M | 45.3 s | 8.9, **1,360**, 19.7, 15.1 | 10.7, 1,327 | 64.3 | 1,827 | 91,846 | 0 |
| 9171f17 | 203 | 102.2M | 53.5 s | 7.2, **168**, 21.0, 12.2 | 14.8, 38.9 | 33.2 | 342 | 0 | 0 |

| commit | seed | load | cores in the move: gateway, log and control, row, list | most dirty pages | CPU time withheld by the host |
| --- | --- | --- | --- | --- | --- |
| e4d048b | 201 | 103 s | 3.1, 5.8, 6.9, 1.8 | 6,358 MiB | 19 s |
| 9171f17 | 201 | 112 s | 2.6, 5.0, 9.4, 2.1 | 775 MiB | 3 s |
| e4d048b | 202 | 94 s | 2.7, 4.3, 6.3, 1.9 | 6,552 MiB | 259 s |
| 9171f17 | 202 | 143 s | 2.6, 5.3, 9.8, 2.2 | 601 MiB | 20 s |
| e4d048b | 203 | 100 s | 3.0, 6.0, 8.9, 2.1 | 6,538 MiB | 8 s |
| 9171f17 | 203 | 126 s | 2.8, 5.2, 8.5, 2.2 | 624 MiB | 45 s |

The median worst page p99 fell from 1,360 to 168 ms, and the median move from 63.0 to 46.6 s. Both medians
lie inside e4d048b's range, so three runs do not prove either gain, though each pair's page p99 improved.
The host disturbed e4d048b's seed 202, which also left 66,937 writes unanswered. Loads and quiet acks got slower.

The dirty pages are gone, and with them the stalls of a second. What remains comes mostly in the last 15 s of
the move, with single seconds at up to 376 ms. I have not found its cause.

The earlier series follow, oldest first.

## e4d048b, alternating with efe2702

`bin/feedshift bench --scale box --seed N --baseline-s 25 --after-s 15`, with garbage collection logged.

| seed | entries | move | worst page p99: before, move, after | ack p99: before, move | cutover | refused writes | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 102.9M | 45.9 s | 9.3, **1,138**, 14.2 | 9.1, **1,056** | 89.9 | 101,319 | 0 |
| 103 | 103.3M | 58.7 s | 8.8, **684**, 14.0 | 9.0, **573** | 32.6 | 92,418 | 0 |

Seed 102 has no result: my limit of 270 s stopped it in the final check. The loads took 98 and 91 s.
Refused writes include the warm-up's, whose first 6 s also had stalls of over a second. Those were
gone at 5eba3a2, except for 0.3 to 0.5 s in a round's first second.

## 5eba3a2, four rounds on one history

Seed 104, `--keep-list --warm-up-s 10 --baseline-s 15 --after-s 10`. So the row store's files were not
evicted. To save time the final check was cut from 100,000 random feeds to 5,000. The load took 106 s.

| round | entries | move | worst page p99: before, move, after | ack p99: before, move | cutover | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| defaults | 102.6M | 52.3 s | 6.1, **401**, 11.2 | 14.5, **440** | 12.2 | 0 |
| `--no-throttle` | 104.7M | 29.0 s | 5.8, **166**, 10.8 | 14.3, **257** | 7.5 | 0 |
| `--rate-factor 4 --page-factor 4` | 114.0M | 62.2 s | 49.7, **2,424**, 158 | 34, **2,047** | 721 | **1** |
| `--unbatched --page-factor 0.25` | 120.0M | 44.2 s | 115, **1,622**, 381 | 14.3, **1,269** | 259 | 0 |

No round had a refused write or a failed read.

- **The gather.** Key by key, the median page takes 87 ms on the list store and 344 ms on the row store,
  at a quarter of the page rate. Batched, it takes 2.6 and 6.8 ms.
- **The throttle.** This pair shows no gain from it: the unthrottled move was faster and stalled less.
  The pair is not even, since the throttled round was the first move of cold processes. Both ran at idle
  priority, whose share I did not measure.
- **The highest rate** was not found. At 60,000 events and 4,000 pages a second, the machine kept the
  rates but missed the floors even before the move. In the round, 1,098 writes went unanswered for 2 s, and
  the one wrong answer was a post that took 4.2 s to be seen. At the usual rates the floors hold only
  outside the move.
- **Acks got slower between the two commits**, from 4.6 to 9.7 ms at the median, while the log's
  cores fell from 6.2 to 3.5. I suspect 7217c04, which lets appends wait for company, but did not isolate it.

## What stalled in those two series

Pages and acks stall in the same seconds, in one to three bursts for each move. Between them the page
p99 of a second is mostly 6 to 40 ms.

It is not the collector: in the first series no node logged an allocation stall, and the longest safepoint
of e4d048b was 87 ms. In the second series, a process outside the cluster timed a 100-byte write
and `fdatasync` ten times a second. In all four moves for which I kept its record, efe2702's
included, those took 80 to 575 ms when the machine's dirty pages had reached about 6.5 GB and the kernel was
writing them out. The log and control sync on that disk. Acks follow these waits closely. The worst
page stall of the default round came as the dirty pages drained, though the probe then waited only 96 ms.

Row files are synced every 4 MiB, but a backfill's scratch files never are, so I take them to be those
dirty pages. The throttle cannot see this coming, since latency is fine while they pile up. A round
meant to test this, with synced scratch files and a cap on row writes, did not run because of a mistake in my
script. The next section measures the synced files. Where row nodes have disks of their own, the log would not wait for them.

Not explained: in the last 10 to 20 s of most moves, the page p99 of a second reaches 60 to 160 ms.
In the first series about 75% of the machine was busy then.

## 77595f6: syncing the scratch files did not cure it

Seed 105, `--warm-up-s 10 --baseline-s 15 --after-s 10`, with a sync every 4 MiB and safepoints logged.

| entries | move | worst page p99: before, move, after | ack p99: before, move | cutover | refused writes | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 103.2M | 73.2 s | 7.1, **272**, 11.3 | 14.6, **281** | 79.9 | 0 | 0 |

Dirty pages stayed under 1 GiB, but the ack p99 of most seconds was over 100 ms for the move's first 40 s.
So I took the sync out. Instead a spool stays in memory if its range should fit a third of the heap, and
`bench` gives each row node 7.4 GiB at this scale in place of 2.8.

Safepoints do not explain the late seconds. The longest were on row nodes, 118 and 44 ms, and came earlier.
The list nodes' longest was 8 ms. The machine was 80 to 90% busy late in the move.
