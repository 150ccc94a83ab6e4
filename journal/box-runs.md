# Runs at `box` scale

Both data centers and the generator share one 32-core AMD EPYC virtual machine and its one disk
(ext4), with 50 GiB of heaps. Nothing else ran, and 72 GiB of memory had been touched beforehand.
The two series used different machines of that kind. Times are in ms unless marked.

**The move's 60 s is met. The goals and floors for page and ack p99 are missed**, because of stalls
during the backfill. The cutover's 20 ms was met at 5eba3a2, on one seed.

## e4d048b, alternating with [the baseline](baseline.md)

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
The first round is [results/box.json](../results/box.json), without its `phases`.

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

## What stalls

Pages and acks stall in the same seconds, in one to three bursts for each move. Between them the page
p99 of a second is mostly 6 to 40 ms.

It is not the collector: in the first series no node logged an allocation stall, and the longest safepoint
of e4d048b was 87 ms. In the second series, a process outside the cluster timed a 100-byte write
and `fdatasync` ten times a second. In all four moves for which I kept its record, the baseline commit's
included, those took 80 to 575 ms when the machine's dirty pages had reached about 6.5 GB and the kernel was
writing them out. The log and control sync on that disk. Acks follow these waits closely. The worst
page stall of the default round came as the dirty pages drained, though the probe then waited only 96 ms.

Row files are synced every 4 MiB, but a backfill's scratch files never are, so I take them to be those
dirty pages. The throttle cannot see this coming, since latency is fine while they pile up. A round
meant to test this, with synced scratch files and a cap on row writes, did not run because of a mistake in my
script. **That cure is unmeasured.** Where row nodes have disks of their own, the log would not wait for them.

Not explained: in the last 10 to 20 s of most moves, the page p99 of a second reaches 60 to 160 ms.
In the first series about 75% of the machine was busy then.
