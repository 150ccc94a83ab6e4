# What did not fit one core and 4 GiB

Current.

[Split shards](split-shards.md) and [hubs](hubs.md) were built for a thousand small machines, but for six releases only the simulation ran them, and nobody ran that again.
Before [trying them on real machines](runs/five-hundred-machines.md), I went through each role's memory, disk, messages and CPU on 488 machines a side.

## The arithmetic

| in each data center | 0.8.0's plan | now | the fullest node holds |
| --- | --- | --- | --- |
| list nodes for content | 56, in teams of 8 | 70, in teams of 10 | 1.91 GiB after ten minutes of traffic, in a room of 2.22 |
| list nodes for feeds | 29 | 36 | 1.98 GiB |
| row nodes for content | 56 | 70 | about 1.4 GB on disk, after a fetch of 2.3 GB |
| row nodes for feeds | 127 | 71 | about 2.5 GB, after a fetch of 1.6 GB, of which 1.07 are the headers of all posts |
| log nodes | 70 | 72 | one replica of a 24th of the log, about 3 GB. The post directory is on their disks, and no longer on list nodes |
| gateways, hubs, control | 110, 37, 3 | 128, 38, 3 | nothing |

**A full list node would have been killed.** `deploy` gave it 85% of 4,096 MiB, which is 3,481. Such a machine shows 3,983 MiB, and Java and the system took about 520 beside the node's own memory.
The rule for large machines, 95% less 768 MiB, now holds for small ones too.

**An eighth of the content then no longer fits.** It is 1.98 GiB when loaded, and 2.39 ten minutes later.

| option | calls in a gather | verdict |
| --- | --- | --- |
| eight content shards, on a machine with no memory to spare | 7.9 | The list store is full within minutes, or the node is killed |
| **the fewest that fit, which is ten** | 9.6 | Chosen. The limit is now 16, and `deploy` passes eight only where it must |
| sixteen | 13.7 | Each store would need 100 nodes for content, and gateways a quarter more messages |
| a hot set that is split over teams of three or four, in front of the content shards | 3 or 4 | Not built. It is a new role, and the stores must still carry every gather while it is empty. It is the next step for pages |

Row nodes for feeds gave up their machines. Each fetches and sorts all headers however few feeds it has, so 127 of them would not have made the move much shorter than 71.
With 70 log nodes, two would have had two replicas. A large log now grows by whole partitions.

## What grew with the cluster

| fault | how I knew | change | gain |
| --- | --- | --- | --- |
| A list node called control five times for each cut. With cuts 400 ms apart it is idle long enough to free memory after each, and reported every such step. While it waited for its turn, each report was answered at once | `simulation/thousand` | A node that takes turns reports early only if it has applied a cut | The reports at control's leader fell from 3,355 messages a second to 1,245, and all of its messages from 4,496 to 2,391 |
| A busy node waited out its whole turn, up to 175 ms, before a cut that was already waiting | reading the code | It waits at most as long as it has just been idle | Not measured alone |
| The reads of a copy that was passed over all went to the next one | The simulation's busiest row node had 5,880 messages a second after the cutover, and the mean 3,449 | With over three copies, all the others take turns at standing in | A lost copy of seven adds a sixth to each, where it doubled one. That busiest node still has 5,111, probably because a shard may cut over with five of its seven copies |
| At each change of a shard's health, every gateway placed all list copies again | A profile of the simulation: by my estimate 3 ms each time, in compiled code | It places them once | That work is gone |
| After `finish`, every gateway tried each of 106 stopped list nodes three times a second | reading the code. It may be the unexplained stall of [the first run](thousand-machines.md#on-real-machines) | New attempts take their turn among the first ones | At most 40 attempts a second, where there were 330 |
| Twenty minutes after a start, all 256 gateways surveyed all 976 nodes for erasure, in the same second and largely over new connections | reading the code | Gateways take turns, 5 s apart | |
| Relays formed circles of at most 24, and each circle has the whole log scanned | A trial with two circles fetched for 66 to 106 s, at the log's pace. The thousand would have had six | A circle has up to 96 nodes. Each node's bytes and calls stay the same, but more nodes keep in step with the slowest | Two scans in place of six |
| A row node with one shard sorted nothing during its fetch | In that trial, content nodes were over half idle in the fetch, and then built for 23 to 50 s | Such a node gets one task for it | The median build fell from 32 s to 12, on other machines |

Profiling the simulation was cheap and worth it. Its nodes take no simulated time to work, but their code is the real one, at the real size of the cluster.

**[Fixed later](bugs/follower-forwards-all-polls.md).** A gateway that asks control for its status during an election may be taken for one that cannot reach the leader. A follower then forwards its polls for a minute. After the simulation's start that held for all gateways, and gave one follower 4,670 messages a second.

## Loading with rare cuts

A tenth of the history went into 44 machines a side, with cuts 400 ms apart.

| flow control | events a second, both sides | what the stores did |
| --- | --- | --- |
| 0.8.0's | 142,000 | Their lag swung between 0 and 2.6 s, about every 7 s |
| the first version of [the windows](flow-control.md) | 54,000 | They were idle |
| the same, with a price that is averaged over 3 s | about 65,000 | The same. That was my wrong guess |
| with kinds that change only at a doubling, and a least window that grows with the cuts' interval | 192,000, on other machines and with the hot sets off | A content node was 63% busy |

A window's log showed the cause. The noise of the sampled fan-out put like batches into three kinds, and the smallest window, once full, held up all kinds for a whole cycle of 1.4 s.
A gateway has only two or three requests at a time, so no kind's window ever grew.

The first three had a flaw: with 13 gateways a side the hot sets were on, as they are not on the thousand. They therefore said nothing about gathers, and their log nodes sent three times their share.
