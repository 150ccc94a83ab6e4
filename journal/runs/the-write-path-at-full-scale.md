# The write path at full scale

## The questions

These were written before the run. On one machine a load is bound by the cores that all nodes share, and a packet or a wake-up costs little. So only separate machines can say:

1. What holds the load of a history while no machine is full, and why does one side send more slowly than the other?
2. What does a slow commit wait for: the leader's sync, a follower's, a loop, or the way between them?
3. Do hand-overs from starved hosts help acknowledgements with eleven partitions?
4. What gives out first at twice the peak?

The answers depend on the slowest of many machines, so the cluster has the full scale's eleven log machines a side. Ten list machines with one copy each get the share of twenty with two.

## The method

Each side had 11 log machines and 9 gateways of three cores, three of them for writes, 10 list machines and 3 load machines of four, and 8 content shards. Nodes used TLS.
The trial build at dfe86964 changed its settings every 10 to 16 s, and timed each stage. One cluster ran three loads in 20 minutes, for 105 core-hours. Log machines lost 0.15 cores to their hosts on average in the loads and 0.45 under live traffic, and the worst one 1.2 to 1.6.
**Each load ran once, and the hosts changed meanwhile,** so differences under a tenth say little. Only the second had a move and a final check, with `wrong` 0 and no failed call.

| load | history | list copies on the ten nodes | what was new | seconds | million events a second: early, late |
| --- | --- | --- | --- | --- | --- |
| first | 374M | one | | 230 | 1.8, 1.4 |
| second | 224M | two, which is twice a node's full share | a larger cache of changes; no hand-overs | 161 | 1.6, 1.2 |
| third | 224M | two | the loader's choice of gateways; parts from the cache; hand-overs after the first minute | 152 | 1.8, 1.4 |

## What holds a load

**The gateway with the smallest window paced its whole side.** Each of the loader's connections had a client of its own, which therefore went round the gateways blindly. In ten seconds of the second load, all nine took 16 to 21 requests a second. But a request waited 45 ms for its turn at one, and 945 ms at another, where most connections then stood.
Windows differ because each follows its own gateway's past rate. The Java client, the shipped HAProxy file and `feedshift import` do not go round blindly, so this was the benchmark's fault. Its connections now share a client, which picks the fewest open requests.

**A list node that trails made the log derive everything again.** Flow control goes by a shard's best copy, so with spare copies a slow node may trail by many seconds. It then asks for a range of its own, and the log derives all shards' changes for it.
With up to three such nodes, the west's log derived 3 to 9 times the events that it took in. The log now answers with the cuts that it has cached for the others, and that cache holds 20 s of a load in place of 2.
In the third load it still derived 2 to 4 times the events. Small cuts broke the chain of parts, which was mended only afterwards. Calls that time out also move to replicas that have no such cache.

**The side with the slower stores sends less, which is why the sides differ.** Its own gateways count its lag up to the cut before the oldest unapplied one, which is about 1.75 times the lag. The other side's add only 250 ms. So the other side fills the slower stores, and ends first. The stores stay busy either way, and this cost under 10 s here.
Besides, a gateway weighs each bulk write by some counters, and asked a trailing copy as often as the other. That added 100 to 300 ms to the slower side's mean request. It now asks the next copy at once, which came after this run.

**What is left is the log's CPU, and the slowest list node.** At 1.8M events a second, log machines were 2.1 of three cores busy and 2.4 at most, and their threads waited for a core as long as they ran.

| a log process in a load | share of its CPU |
| --- | --- |
| identities: lookups, tables, sorting and merges | about 32% |
| earlier posts for new followers | 21% |
| network threads; hot sets take four fifths of the bytes | 9% |
| deriving changes | 7% |
| the post directory's upkeep | 6% |
| compilers and collectors | 8% |

| tried | result |
| --- | --- |
| a window of 1,500 or 2,000 ms while nobody reads, in place of 900; a hard stop only at 1.5 or 1.7 times the window | no gain in the first load, where the mirror's queue just grew. 2 to 10% in the third. Not taken, since a first reader would meet a longer lag |
| building content shards while the posts are awaited, and the longest first | no gain |
| only leaders hash their identities, and a batch is sorted as plain numbers | Taken. In a loop on one core, a follower's event fell from 48 to 20 ns, and its sorting from 74 to 59. That is about 3% of the process |

The goal of 180 s is 4.2M events a second. By these figures it needs over twice the log's cores, and hot sets that are faster than their one thread, which was 0.72 busy at 1.8M.

### The full scale afterwards

With all of these changes, twelve log and twenty list machines a side loaded the full history in **585 s,** once, where 0.11.0 took 730. I had guessed 450 to 550. The sides kept within an eighth of each other, and the rate fell from 1.5M events a second to 1.2M.
**No machine was full, so the log's CPU is not the whole answer.** Log machines were 1.6 to 1.8 of three cores busy, and the busiest 2.5. List machines rose from 1.05 to 1.45 of four as the rate fell, so an event cost them two thirds more at the end.
That build had no timings of stages. My guess is the window of 900 ms, which every stall of the slowest log or list machine fills. The larger window should be tried again at this scale.

## What an acknowledgement waits for

These are the west's gateways' times at the full rates, over a minute.

| ms | median | p99 |
| --- | --- | --- |
| the whole write | 15.5 | 38 |
| its turn at the gateway | 2.1 | 6.3 |
| the network, for the partition that answered last | 3.1 | 14 |
| that leader's queue | 3.1 | 9.4 |
| that commit | 5.7 | 21 |
| any commit | 3.5 | 14 |
| a leader's sync, and with its two changes of thread | 0.35, 0.57 | 2.3, 4.7 |
| a follower's answer, with its sync | 3.5 | 31 |

**A commit is a round trip between two virtual machines, and little else.** A log machine was 1.1 to 1.3 of three cores busy, and its loops and network threads waited for a core as long as they ran.
So one sync for all of a node's partitions could save at most a third of a millisecond. A node leads one partition, so its entries have no others to share a message with. And a commit already takes the quicker follower.

| the gateways' p50 and p99 in ms, 40 s each | east | west |
| --- | --- | --- |
| as it is | 17, 104 | 15.5, 38 |
| rounds 2.3 ms apart, and entries 2 | 17, 52 | 12.7, 47 |
| rounds 5.8 ms apart, and entries 6 | 21, 70 | 17, 42 |
| twelve entries in flight, and up to 20 ms of appends after the last answer | 17, 57 | 14, 35 |
| no new hand-overs for starved hosts | 21, 77 | 15.5, 35 |

The same setting's slots ranged from 28 to 140 ms in the east, so none was taken.

**A move's fetch slowed every stage alike.** With 33 MB a second leaving each log machine, the east's busy cores rose only from 1.46 to 1.57, but its stolen ones from 0.34 to 0.46. Syncs, round trips and even the wall time of judging a mirrored entry rose by a half or more. In the west they rose by a tenth to a quarter.
I found no single cause inside the process. [Hand-overs](../hand-overs.md) has the third question's answer.

## Twice the peak

[A later run](twice-the-peak.md) had the pages and a move too, and no role gave out in it.

The third cluster took 600,000 events and 20,000 pages a second for 50 s, with no move. The stores' lag stayed under 15 ms on average. The gateways' ack p50 was 21 to 28 ms, and their p99 57 to 115 in windows of 10 s.

| busy cores of three | at the peak | at twice the events |
| --- | --- | --- |
| a gateway for writes | 1.05 | 1.13 |
| a log machine: the mean, and the most | 1.5, 1.9 | 1.65, 2.3 |
| a hot set's thread | 0.21 | 0.39 |

**Log machines that lead three partitions give out first.** Hand-overs had gathered eleven leaders on about six machines, where a commit's p99 was 28 ms against 16. A mirrored entry then holds a leader's loop for 4 ms in every 60, and 10 at times.
Hand-overs now count that crowding, which has not run here. Judging mirrored events beside the loop would be the next step.
