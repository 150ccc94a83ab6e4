# Release 0.2.0 on separate machines

These are all of its runs, the spoiled ones too. The machines are small virtual ones in two sites 60 ms apart, taken as they came. Nodes had `deploy`'s
defaults, TLS between them and the docs' tuning, and did not run as root. Clients used plain HTTP. I assigned the roles by hand. The virtual
network takes 0.6 to 1.1 cores of every busy machine, outside the node's process. [0.1.0's runs](full-scale-runs.md) were on chosen machines, with no TLS.

## A quarter: e4651ea, seed 51

86 cores on 28 machines, with 6 shards and 3 partitions. I restarted the list nodes in mid-load, which spoiled the baseline, and stopped before the final check.

- The load fell from 600,000 events a second to 250,000, since one thread built all of a list node's shards. Builders are now sized by their work.
- A list node with 9 GB of data collected without a pause in a heap that was 80% of its machine. It now gets 85%.
- 571M entries moved in 390 s, at a pace of about 0.26, with a page p99 of mostly 30 to 80 ms. Catch-up rounds took 25 to 33 s and verification 50 s.
- So a row node that serves nothing and has its machine to itself is no longer paced, except in what it asks of the log. Unthrottled, it fetched in 106 s and built a shard in 20 s.
- The sorted table of posts was mapped, and the build's own writes evicted it. It is now loaded in large reads.

## Full scale: about 0f2336a, seed 61

The nodes began at 66f5858 with the change of 0f2336a. Row and control nodes then restarted at 0f2336a with the change of 1c53a04, and control later got the fixes below.
256 cores on 80 machines. Each side had 11 log nodes of 3 cores, 3 control nodes of 1, 8 list nodes and 6 gateways of 4, and 12 row nodes of **3**. A row copy
is 72 GB, so a team needs four of these 22 GB disks, and that left no fourth core. There were 24 shards and a cut every 50 ms.

**It failed.** 2.26B entries moved and were verified in 368 s, but the row store could not then carry the reads: 724,098 failed, and `bench` counted **30 stale answers**.
It is also no clean measurement. I restarted control four times in the load, profiled nodes in the move, and turned the throttle off after 120 s of it.

| phase | page p99 of 5 s, east | ack p99 of 5 s, east | what limited it |
| --- | --- | --- | --- |
| load, 1,147 s | | | flow control, and then the list nodes' folding |
| baseline | 42 to 92 ms; the worst 10 s of either side 203 | 38 to 52 ms | list nodes at 65% of their heaps, collecting all the time; log machines 55 to 75% busy |
| fetch, throttled | 45 to 168 ms | 38 to 91 ms | the pace fell to 0.03, for stalls that slowing did not cure |
| fetch, unthrottled | 36 to 108 ms | 87 to 200 ms | the links; it would take about 110 s |
| build, 60 s; catch-up, 45 s; verification, 45 s | 43 to 301 ms, and some 503s | 46 to 119 ms | the row nodes' cores |
| on the row store | over 1% failed; the median was 1.6 s | 58 to 900 ms | the row nodes' cores |

What it showed, and what changed:

- **The import was held at 600,000 events a second with the stores 70% idle.** The time that mirrored events spend on the link counted as a backlog, and each side
  admitted the mirror at its own, unrelated, guess of the cost. Both are fixed, and an import may trail further while nobody reads. I first blamed the gateways' slices; they were answered in 6 to 25 ms.
- **Those fixes gained little in this run**, because by then each list node spent a core on collection and 73% of its work on folding. A 17-byte entry costs more to fold than a 4-byte one did,
  and each shard folds on one thread.
- **The stale answers came from control's debt to the mirror.** In the overload it learned costs up to 30 times the assumed ones, and booked one step as 19 s of work. Then the traffic ended, so no home event
  earned the mirror anything. It stood still with idle stores, and after 10 s the gateways took that for a partition. The debt is now at most half a second, and `CutPlannerTest` holds it to that.
- **A row node needed more than its three cores.** Reads took 0.9 cores at 75% cell hits, applying events 0.7 and the virtual network most of the rest, and then merges came on top. The model had promised 118 µs a page at 99% hits; a cold cache gave about 1,100.
  Cached cells are now updated in batches, and such a cluster cuts half as often.
- **The cutover guard sent nothing back**, though a quarter of the pages failed. It looked only for stalled calls, and gateways now refuse reads before that, which I take to be the cause. It now counts refused reads too. Only a unit test has shown that.
- I had gone from a quarter, which never served from its rows for long, straight to the whole. A minute on the row store at the quarter would have shown this.

## Half scale: 1c4f49e, seed 63

I wanted the whole again, with a fourth core for each row node, which makes 280 cores. Some of the new machines did not start, and nine row disks a side do not hold it. So half the data and rates
ran on 0.1.0's layout of 256 cores, with a cut every 85 ms, and I left it alone. [The figures](figures-of-0.2.0.md#full-scale).

- The hosts were busier than an hour before: nodes used as much CPU for half the messages, and lost up to 11% of their time. One log machine was 87% busy and synced ten times slower than the others.
  A batch waits for all 11 partitions, which probably explains the acks. I did not run 0.1.0 on the same machines, so I cannot split the loss between them and the code.
- Until the cutovers, the move added little: the east's page p99 of 5 s was 45 to 124 ms before it, and 44 to 140 ms in it.
- The load began at 1.3M events a second and fell to 0.6M, at the same point in the history as at full scale. The east took the larger share, and ended over two minutes before the west.
- The west moved in about 205 s and the east in 296 s. Each side's last wave put a third of the shards on cold caches at once. The median page went from 20 ms to 550, and gateways refused reads for 3 s.
  The eviction in `finish` did the same. Page p99 was back at 60 to 70 ms after 40 s.

## Growth at `box` rates: 66f5858 with the change of 0f2336a, seed 62

Each side had 3 log and control nodes, 2 gateways and 3 row nodes, of 2 cores each, and one list node. A cgroup held each row node to 1 GiB, page cache included, with a heap of 460 MiB.
In mid-move I killed all six log nodes at once, by mistake. Reads failed for 15 s, and the move went on and ended after 221 s.

| data against memory | row node: disk, resident | log node: disk, resident | page p99 of 5 s |
| --- | --- | --- | --- |
| on the list store | | | 65 to 224 ms |
| 3.2 times | 3.5 GB, 0.89 GB | 3.5 GB, 2.45 GB | 74 to 241 ms |
| 4.1 times | 4.4 GB, 0.89 GB | 4.4 GB, 2.51 GB | 77 to 152 ms |
| 4.5 times | 4.6 GB | | 120 to 173 ms |

- No node died, live writes kept up, and no answer was wrong as far as it went. 0.1.0's row nodes [died at 1.02 times](../shapes.md). I stopped before the final check.
- **The 30 ms is missed, and ten times was not reached.** The row nodes were 75% busy, reading 110 MB a second, so flow control gave the import only 1,000 events a second.
  The log and gateway machines were full too: the list store missed 30 ms on them as well.
- **A killed row node did not catch up in five minutes.** The other two could not carry its reads, so pages failed, so the pace stayed at 0.03, so it never returned. A serving copy
  that comes back with its data now ignores the pace. `AdvancerTest` checks that.

## Growth again: 7898bca, seed 64

All machines had 4 cores. The gateways shared the log nodes' processes, and the load generators shared the list nodes' machines. [The figures](figures-of-0.2.0.md#more-data-than-memory).

- The restarted row node was ready in 13 s, with no failed call. Its peers had twice the cores of the run before, so the fix to the pace may not be the only reason.
- Pages were no slower at four times the memory than on the list store, and their worst seconds were also the acks' worst. So this run says more about these machines than about the row store.
- I then ran 0.1.0 on the same machines at the same rates, with a tenth of the data and no memory limit (seed 65, no final check). Its east had a page p99 of 37 to 58 ms for each 5 s before the move,
  where this run had 53 to 173. So these machines miss 30 ms with either release. I had no time for a like pair.
- The import still got only about 4,000 events a second, so ten times would have taken about half an hour more.

## What to try next

| miss | cause, as far as it is known | design |
| --- | --- | --- |
| failed reads at the last cutovers | the cell cache is empty, and a missed cell costs several filter probes and a system call | have gateways copy a growing share of real gathers to ready row copies, and cut over once these are answered quickly; until then, smaller waves |
| the row store's CPU | the same, and a cold read is done twice, first on the network thread | keep the keys that hit when a read moves to a disk reader |
| the move's length | fetch, build, catch-up and verification run one after another, and the log is scanned twice | digest while building; catch up each shard as soon as it is built |
| a pace at its floor | stalls that the move does not cause count against it | try a higher pace now and then, and compare |
| the load | one thread folds each list shard, and a follow rewrites a whole feed | fold a shard's buckets in parallel |
| 72 GB a copy | 17 bytes an entry | an author's number within the row, in place of the id |

## The patches

None of these runs measured a patch on its own, so only one has gone.

| patch | fate |
| --- | --- |
| mock moves | deleted with the post directory. |
| rehearsals, heap-page touching, priorities, headroom, packet pacing, write detours | kept, and not measured again |

The server's code grew from 38,900 lines to 57,500, counting all but the client, the harness, the peers and the simulation.
