# Coming back from a power cut, and losing a zone

Current. **Neither floor is met at full scale yet:** see [the last section](#at-full-scale).

## The problem

With release 0.9.3 on separate machines, at each node's peak load, a whole data center lost power. Its log was ready 11 s after the processes started, its row nodes after 41 to 50, and reads failed for 58 s in all. The floor is 30 s from the start, and the goal 15.
Nothing measured that or a lost zone, so `bench --faults` [now plays both](bench-plays-faults.md#a-zone-and-a-power-cut).

## A small model of it

The benchmark sends 6,400 requests a second to each side at any high rate, and that fills eight cores long before the row nodes have much to replay. So we built a throwaway rig with a lone data center.
It had three log nodes with control, three row nodes and two gateways, each pinned to one core and with an address of its own, and TLS. A script sent 20,000 events a second in batches of 200, which is about the full scale's load for each core, and 50 pages.
It killed all nodes, dropped their files from the page cache, and started them 5 s later. The history had only 2.2M events. The machine's other cores were overloaded, so single runs differ by a third.

| seconds from the start | 0.11.0's code | with the first three changes, in two runs |
| --- | --- | --- |
| the launcher's Java and the node's have read the cluster file, on a log node | 6.6 | 3.4, 5.1 |
| the log's groups have leaders | 16.3 | 11.7, 17.5 |
| control serves, and the row nodes begin | 20.0 | 15.4, 20.1 |
| the last read fails | **50.7** | **25.0, 33.1** |
| events that the apps had yet to send again, 3 s later | 0 | 166,000, 216,000 |

With all of the changes below, later runs gave 31.2, 31.8, 27.8 s. In the first two the log took 18 s to save its first write, and reads returned before the resent writes were all taken.

The first run looked just like the one on separate machines. **We had blamed the sixteen small replays and the row nodes' cold code, and both were minor.** In the 24 s of those replays the row node built for 4 s.
The rest was waiting for the log: one fetch of 2,200 events took 3.2 s. A replay's calls run on the log's background threads, which get a tenth of a busy core. After a start the cores are always busy, with the compiler, the apps' resent writes and the hot sets' own replay.

## What changed

| change | gain |
| --- | --- |
| **Control tells a row node when its shards have fewer than two live copies.** Its replay then runs on the workers, and so do its calls on the log | The catch-up fell from 31 s to 10 and 13. A lone node that returns still yields, since nobody waits for it |
| The command line describes only the command that is run | 1.5 to 3 s of the first row above, which is within the noise of single runs |
| A row node opens its verified copies at once and fills their cache. It used to begin that after its catch-up | Not measured, since the rig's cache fills in about 2 s. At full scale the fill reads gigabytes twice, and every page needs it |
| A content shard's fill runs at the priority of reads | Not measured. Until it ends, the pages' disk reads would starve it |
| An awaited copy that is within 200,000 events of the end takes live steps at once | In `bench`, from the log's readiness to the row node's took 9 s before and 6 after, in one run each |
| After an outage, gateways rehearse for 2 s at most and borrow no reads | They were ready 3 s after the row nodes, and before 10. By the code, all but the first could have rehearsed for 30 s, while that one got every read |
| The note that a copy is verified is synced | The simulation lost it from all three copies, and reads then waited for a verification. File systems that sync in order hide that |

## What was not built

| option | figures | why not |
| --- | --- | --- |
| An archive of classes | A node loads 9,000 classes. With an archive of them, the first write was saved after 13.4 s, against 15.6 and 20.2 | It is the next gain on small machines, where the start is three fifths of the outage. But it holds only for one build of Java and one collector, so each machine must make its own 66 MB, in 11 s of CPU, in a folder that the node may write |
| Only the quick compiler | the first write after 12.5 s, and the last failed read after 24.3 | The catch-up lost what the start gained, and the node would stay slow |
| Saving more often than every 15 to 30 s, or all of a node's copies at once | not run | That already bounds the replay, which is mostly the outage's own backlog. Both would cost all the time, in merges or in bursts |
| Holding the resent writes back until reads return | not run | They are at most half of that backlog. Reads returned before all were taken in two runs of four |
| Serving with `Feedshift-Behind` until the other side's backlog is in | not run | It would weaken a promise, to gain a few seconds |

## A lost zone

On one machine, the failover was within its floor already. One run failed a write 15 s after the loss, [through a dead gateway](bugs/write-detours-through-a-dead-gateway.md).

`deploy` gives each further machine to the role that could carry the least. A zone's loss takes a third of the log and row nodes, but also a third of their work, which is mostly for their own replicas. All of a gateway's or a hub's work passes to the others.
So those two roles now count without their largest zone. Of 42 machines of four cores, 10 become gateways where 8 did, and the list store has two fewer. `deploy` cannot know the traffic, so it prints what the rest is sized for.

## The runs

Each row is one run of `bench --fraction 0.001 --rate-factor 6 --page-factor 8 --faults kill-list,zone,power-cut`, and these are all that ended. That is 1,800 events and 160 pages a second. It kept the eight cores of all nodes and the generator nearly full, on a machine whose other cores were overloaded.
`wrong` was 0 in each, and a list node's death failed no write and no call in the west. An earlier run of 0.11.0, at 15,000 events a second, was overloaded before any fault, and was ended.

| nodes | list copies | reads that a list node's death failed | zone: last failed call, s | power cut: last failed read, s |
| --- | --- | --- | --- | --- |
| 0.11.0 | 2 | 0 | 0.6 | 27.3 |
| 0.11.0 | 1 | 854, in 10 s | 0.6 | 23.7 |
| hurried replays | 1 | not played | 0.6 | 20.9 |
| and gateways, live steps | 2 | 0 | 0.6 | 19.9 |
| the same | 1 | 808, in 12 s | 0.6 | 22.7 |
| the same | 2 | 0 | **14.9** | 25.9 |
| and the detour | 2 | 0 | 0.6 | 17.2 |
| the same | 1 | 718, in 10 s | **41.0** | 45.9 |
| the same | 2 | 0 | 0.6 | 18.5 |

At this load there is little to replay, and about 14 s of each power cut go to starting eighteen Java processes on full cores. So these runs show less of the gain than the rig does.
With one list copy, the local cluster's only list node holds every shard, so none can come first, and reads fail until the move ends.

**The run with 41.0 and 45.9 s missed both floors.** Its cores were so overloaded that the median page of the west, which had no fault, took up to 0.8 s. The zone's loss failed calls only in its first seconds, but 76 writes failed when its nodes came back and took the lead again. That was not looked into further.

## At full scale

One run on separate machines had all of the data and the full rates, with 24 row and 12 log machines on each side. It lacked the detour's fix. **Reads failed until 47 s after the start, and writes until 32.**

| seconds from the start | what |
| --- | --- |
| 1 to 5 | the processes have read the cluster file |
| 7 | the first log groups have leaders |
| 13.5 | control serves, the log is ready, and the row nodes begin |
| 35 to 37, and 43 for seven of them | the row nodes are ready, after 10 to 14 replays of about 16M events in all |
| 41 to 42 | all twelve gateways are ready, within a second of each other |
| 47 | the last read fails. The hot sets then stayed cold, and the page p99 was 55 to 60 ms for the remaining 140 s |

**The log is still the bound.** In three row nodes' catch-ups, fetching took 15 to 20 s, asking for earlier posts 5 to 6, and building only 2 to 4. The first fetch of one, for 300,000 events, took 6 s. Control changed its leader at 18 and at 24 s.
Each node's replays end where its own copies were saved, and most are shorter than one chunk of a partition. So the nodes can share few scans, and the log may derive the same events up to 24 times. That is from reading, and was not counted.

The next step is to have it derive them once. Either copies are saved at cuts that all nodes share, or a replay fetches whole chunks and each copy skips what it has. The move's relays could then share the work too. The next range should also be fetched during each build.

**The lost zone failed calls in its first second, and again from 9 to 13 s:** 50 reads and 13 writes. The one late call that we found in the generators' logs had gone straight to a dead gateway.
Each of the generator's connection pools finds out by itself that a gateway is down, while all share the figures by which they choose. So a pool may avoid a dead gateway until others' reads time out, and try it then. That is a guess, and the Java client was not tried.
