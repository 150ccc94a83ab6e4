# Where the time goes in 0.12.0, at full scale

## The questions

[The run of 0.11.0](where-the-time-goes-in-0.11.0.md) waited for its fetch, for slow relays and for copies that trailed. One machine cannot show whether the cures hold where each node has a few cores, a network and a host of its own.

- Does the move take at most 120 s on `deploy`'s own plan, with three zones and 24 row machines a side, and what holds it then?
- Do hand-overs still refuse writes, and what limits the loading of the history?
- What do a lost zone, a power cut and a minute's partition cost at the full rates?
- After the first run: do log machines of four cores keep acknowledgements steady through the fetch, and does the `app` shape hold at this scale?

## The method

There were two runs of `bench --scale full --baseline-s 60`, each on fresh machines that were taken as they came. Each side had 12 log machines, 24 row machines, 20 list machines and 12 gateways of 4 cores, and 3 control machines of 2, in three zones.
The hosts file gave each machine its role, and `deploy` had no options. Another 24 machines sent the load.

| | [the first run](full-0.12.0-faults.json) | [the second](full-0.12.0.json) |
| --- | --- | --- |
| commit and seed | 697a134e, 7120451 | 2a570345, 5531907 |
| a log machine's cores, and all cores | 3, 532 | 4, 556 |
| the log's rate in the fetch | raised | 0.11.0's, and more while half of the machine is idle |
| bare pages' p99 in the worst 10 s, ms | 35 to 50 | 61 to 79 |
| bare writes' p99, ms | 53 to 73 | 75 to 193 |
| cores that a log machine lost to its host | 0.3 | 0.6 |
| core-hours | 261 | 238 |

These were the only two starts at full scale. They differ in code, machines and hosts, so they are no series, and their difference says little about the code.
**The move's gain over 0.11.0 also comes from more machines:** that run had 15 row machines a side. By [arithmetic from smaller runs](../a-fetch-without-idle-cores.md), today's code would need about 128 s on those.
I had planned a third run with the `app` shape on the second cluster, and gave the machines back instead, since bare messages there took over twice the target.

## The move took 86 s, and then 157

The limit is about 35 s. Times are from the command on, for half of the machines, nine in ten and the last.

| first run | half, 90%, last | computing | sending | waiting for the disk | stolen | idle | what it waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fetch, row machines | 42, 44, 48 | 43% | 31% | 1% | 8% | 18% | their own cores, and the log's | two lost 17% and 24% of their cores |
| the same, log machines | 44 | 30% | 38% | 3% | 10% | 19% | | |
| build | 63, 73, 82 | 81% | 3% | 3% | 2% | 11% | nothing | the same two, and two that needed a fifth to two fifths more CPU |
| catch-up | 66, 76, 85 | 65% | 3% | 1% | 1% | 29% | | the same |
| row digests | 75, 94, **101** | 69% | 7% | 6% | 3% | 16% | copies that trail are digested after the cutover | the same |
| cutover | 84 in the west, **86** in the east | | | | | | two verified copies of every shard, and the shadow reads | |

| second run | half, 90%, last | computing | sending | waiting for the disk | stolen | idle | what it waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fetch, western row machines | 51, 56, 61 | 42% | 28% | 1% | 9% | 20% | | |
| fetch, eastern row machines | **87**, 87, 88 | 23% | 17% | 1% | 7% | 53% | probably one log machine's disk | all ended together |
| build | 100, 118, 148 | 78% | 3% | 4% | 5% | 10% | nothing | four eastern machines lost 24 to 46% of their cores |
| catch-up | 105, 121, 159 | 62% | 3% | 1% | 4% | 30% | | the same |
| row digests | 125, 143, **195** | 64% | 6% | 7% | 9% | 14% | | three of those lost 39 to 54% |
| cutover | 110 in the west, **157** in the east | | | | | | the last nine shards, for 25 s, since [two of their copies](../third-copy.md#two-starved-copies-of-a-shard) were on those machines | |

| one row machine | 0.11.0, one of 15 | first run, one of 24 |
| --- | --- | --- |
| CPU-s of computing: fetch, build, catch-up, digests | 106, 150, 20, 33 | 71, 73, 6, 17 |
| the same for all row machines of a side | 4,635 | 4,008 |
| idle cores in the fetch | 39% | 18% |

## Requests

| ms | first run: p50, p99, worst 10 s | second run |
| --- | --- | --- |
| a page in the baseline | 7, 20, 27 | 11, 39, 49 |
| in the move | 7, 23, **28** | 13, 47, **61** |
| while copies trailed | 7, 17, 18 | 13, 39, 50 |
| a write in the baseline | 22, 69 | 25, **594** |
| in the move | 29, **133**, 212 | 31, **631**, 979 |

Neither run refused a write or failed a read before the faults, and neither gave a wrong answer. In both, pages beat bare messages in the worst 10 s.

- **In the first run, writes felt only the fetch.** The usual second's ack p99 was about 50 ms before it, 100 during it and 47 afterwards, and the ratio was 1.93. The log machines were nearly full, so the rate was taken back.
- **The second run's ratio of 1.06 means nothing.** From 8 s before the move, one eastern log machine's disk stalled: two of its cores waited for it, where the others' waited 0.1 to 0.3. The east's ack p99 then swung up to a second, in the baseline too. The nodes' logs [later confirmed the link](../a-stalling-log-disk.md).
  That machine lost almost no cores, so [leaders that flee starved hosts](../starved-machines.md) may prefer it. The west, with no such disk, went from 60 ms to 103. So four cores did not meet the ratio either.
- Loading the history took 585 and 558 s, where 0.11.0 took 730. No machine was full.

## Faults at the full rates

They came one after another in the first run's last phase, on the row store. The data did not fit the folder whose unsynced writes can be dropped, so a power cut killed the processes without closing their connections, and emptied the page cache and `/dev/shm`.

| fault, in the east | cost | floor |
| --- | --- | --- |
| a zone of 17 machines, silent for 27 s | 130 reads and 1,505 writes failed in its first second or so. **Another 50 reads and 13 writes failed between 9 and 13 s.** The usual second's page p99 was then 24 ms | none after 3 s |
| a power cut of the side | **Reads failed for 47 s** from the processes' start, and writes for 32. The page p99 then stayed near 60 ms for the remaining 140 s, while the hot sets filled | 30 s |
| a partition of 61 s | No call failed. **The catch-up took 13.7 s,** with an ack p99 of about 200 ms | 10 s, and twice the usual p99 |

Bench counted 725 probes as wrong for being late. Each of those answers had `Feedshift-Behind`. The final check against the model found nothing.
[The power cut's seconds](../power-cut.md#at-full-scale) have an entry of their own. The changes to [the catch-up](../backlogs.md) and to a write's detour came after this run, and have not run at this scale.

## What stands in the way

1. **The fetch costs writes whatever its rate,** since a log machine spends 38% of its cores on sending. Only fewer bytes from the log, or a source that takes no writes, can remove that.
2. **One slow log disk holds a side's fetch and its writes.** Neither the relays' choice of followers nor the hand-overs avoided it. [Both now do](../a-stalling-log-disk.md).
3. **Two starved copies of a shard hold every shard,** and one starved machine holds `whole_s` by 38 s. Nothing builds a further copy on the machines that have finished.
4. **A row machine needs about 55 s of its four cores,** with the sending. So 60 s takes less work for each entry, and 256 cores are out of reach by a factor of two.
5. **After a power cut the log derives each node's catch-up by itself,** and the hot sets start empty.

## Wrong guesses

I raised the log's rate because smaller runs had ack ratios of 0.74 to 1.4. Their fetch took 18 s, and their baselines were as noisy as the effect. I then expected a fourth core to hide the fetch, and the west showed 1.7.
