# Runs at `box` scale

Both data centers and the generator share one 32-core AMD EPYC virtual machine and its one disk
(ext4). Heaps total 50 GiB, or 78 GiB from 9171f17 on. Nothing else ran in the machine, and most of its
memory had been touched beforehand. Each series used another machine of that kind. Times are in ms unless marked.

**At 9171f17 the move's 60 s is met, with no wrong answer or refused write. The goals and floors for page
and ack p99 are missed in all three runs.** The cutover's 20 ms was met in one of them.

## The final comparison: 9171f17, now [the baseline](baseline.md), against e4d048b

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

The median run, seed 203, is [results/box.json](../results/box.json), without its `phases`. Its `plan` is
written from the command line. The earlier series follow, oldest first.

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
