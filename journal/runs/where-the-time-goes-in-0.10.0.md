# Where the time goes in 0.10.0, at full scale

## The questions

The last full run was of 0.9.0, and it did not record when each machine ended each stage. One machine cannot hold the full data, and there all nodes share one disk and no network.

- In each stage of the move, when have half of the machines ended, when nine in ten, and when the last?
- Until then, do they compute, send, use their disks or wait?
- Why are the last ones last?

## The method

It was one run of `bench --scale full --seed 2710641 --baseline-s 60 --after-s 40` with release 0.10.0, through `machines/run`. [Its last line](full-0.10.0.json) has `wrong` 0 and no failed call.
The machines were as many and as large as in [0.9.0's run](full-run-of-0.9.0.md), with 374 cores, but there were 24 load machines in place of 36. They were taken as they came, and this was the only start. It used 179 core-hours.

`machines/run stages` made the table from the nodes' logs, and from each machine's counters every 2 s. "Sending" is the nodes' network threads and all that runs outside the node, which is mostly the tunnel of these machines' network.

## The move took 187 s, where the limit is about 35

Times are seconds from the command. Shares are of a machine's cores, over the machines that ended within the first 90%. There were 30 row machines and 20 list machines of 4 cores, and 22 log machines of 3.

| stage | half, 90%, last | computing | sending | waiting for the disk | stolen | idle | what it waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fetch, row machines | 84, 85, 87 | 35% | 25% | 5% | 3% | 32% | the log | There was no tail, since relays keep all in step |
| the same, log machines | all as above | 29% | 44% | 2% | 5% | 19% | their pace. Each sent 41 MB/s more than before the move | |
| build | 134, 139, **163** | 67% | 2% | 13% | 0% | 18% | one sort of all posts for 11 s, and then the content shard, which took 48 s where feed shards took 30 | a slower machine. It lost 14% of its cores, and needed 180 CPU-s for the others' 133 |
| catch-up | 147, 151, **172** | 39% | 5% | 2% | 1% | 53% | the log, which took 6 s to send 305 MB | the same machine, which began late |
| row digests | 163, 169, **185** | 71% | 5% | 5% | 1% | 18% | | waiting for others. A shard's digests began only when all three copies were live |
| list digests | 167, 181, **186** | 48% | 15% | 0% | 5% | 32% | They began only at second 150 | One waited for that same row machine, and one for its own pace, with 59% of its cores idle |
| cutover | 187 | | | | | | the last shard | |

| one row machine's limit | how it is counted | s |
| --- | --- | --- |
| its link, with the fewest bytes | 5.5 GB of changes once counters are summed, and 1.6 GB of events as a relay, at the 200 MB/s that these links carry | **35** |
| its disk | writing its 13 GB once at 550 MB/s, and reading them once at 2.2 GB/s. Both are the measured rates over the share of time that the disk was busy | 30 |
| its link, with today's bytes | it took in 10 GB | 50 |
| its cores, with today's code | 304 CPU-s of computing and 93 of sending, on four cores | 99 |

It wrote 33 GB and read 37, which is 5.4 times its share.

## Requests

| ms | typical | slowest 1% | the same, in the worst 10 s | where the slow ones spent their time |
| --- | --- | --- | --- | --- |
| bare messages of a page, before the load; each store and side | 11 to 17 | 28 to 37 | 31 to 44 | |
| a page in the baseline | 7.8 | 21 | **32** | 25 ms at a list node |
| in the move | 8.0 | 23 | **46** | 62 ms outside the gateway, and 15 in the generator |
| on the row store | 9.5 | 46 | **94** | 117 ms outside the gateway, and 30 in the generator. One load machine lost up to 2.65 of its 4 cores |
| bare messages of a write | | 35 to 42 | | |
| a write in the baseline | 33 over the run | **85** | | 37 to 51 ms in the commit, and 13 to 22 in the gateway's queue |
| in the move | | **154** | | 69 to 89 ms in the commit, and 54 to 58 in that queue |

Before the move, a log machine already kept 1.9 of its 3 cores busy, and 1.0 of that was outside the node. Its loops and network threads waited for a core longer than they ran.

## What follows

- **The fetch is nearly half of the move, and the log sets its pace.** The log has no idle cores to give, so it must do less for each byte.
- **The tail is 18 s, and one machine made it.** A cutover on two copies removes that.
- **Row machines mostly compute,** so past 99 s only less work or more cores can help.
- **Acknowledgements miss their floor before any move.** The log's messages cost more than its work.
