# Where an acknowledgement's time goes

Current, except that the leader now [syncs beside its loop](syncs-beside-the-leader.md), a [repeated append](repeated-appends.md) no longer gets 503, and [hand-overs](hand-overs.md) have more rules. [A later run](runs/the-write-path-at-full-scale.md#what-an-acknowledgement-waits-for) timed each stage with eleven partitions.

At full scale on separate machines, release 0.6.1's acks had a median of 28 to 63 ms and a p99 of 109 to 142. A round trip takes 1.5 ms there, and a sync under 1.
Two causes explain most of that. **Waits for earlier appends** made a write take about six round trips where it needs two. And **the most starved log leader sets the time of nearly every write,**
since a request of 23 events touches 10 of the 11 partitions.

## The limit

A write needs a round trip from the app to its gateway, one to the leader, one to a follower, and one sync: **5.5 ms,** of which the gateway sees 4.
That would take a packet for each request and partition, and an entry for each packet: 11,000 packets a second on each log node for the appends alone, at 50 to 90 µs each.
So writes must share packets and entries, and wait for their turn. The design below spends up to 4 ms on that at the gateway and up to 3 at the leader, which gives a limit of **12.5 ms for the slowest write** on machines that do not stall.

## What a write waited for

| place | in 0.6.1 | now |
| --- | --- | --- |
| from the HTTP loop to the shared one, and back | a timer each way, of up to 1 ms | the way there is the round, and the way back has no timer |
| the gateway's appends | one in flight for each partition. The slowest of ten partitions had nearly a whole earlier append to wait out | rounds, with up to 64 appends in flight. The trials below had four |
| the leader's entries | 6 ms apart, and two in flight | 3 ms apart, and six in flight while they are small |
| Raft | MicroRaft sends a follower one batch at a time, so an entry waited for the one before, also for the mirror's | up to 16 batches or 2 MiB in flight |
| a follower's sync | one for each batch | the batches that have queued are joined, and share one |
| a change of leader | the gateway paused for 20 ms | it pauses for 1 ms, and twice as long at each further refusal, up to 20 |
| a starved leader | it stayed | it hands over |

## In the simulation

`AckWaitsTest` has 11 log nodes a side and the full rate of requests. Nodes take no time to work, so it counts only waits. Each line adds to the one above.

| p50 and p99 in ms | 6 gateways, round trip 1.5 ms, sync 1 | 2 gateways, the same | 6 gateways, round trip 5 ms, sync 2 | a log node's messages a second in the first case: appends, Raft |
| --- | --- | --- | --- | --- |
| 0.6.1 | 12.1, 17.1 | 10.2, 11.8 | 35.4, 43.5 | 1,984, 2,097 |
| rounds, and four appends in flight | 11.2, 14.5 | 8.7, 11.0 | 26.4, 34.0 | 3,094, 2,069 |
| Raft's window, and notices that wait for the next entry | 11.4, 14.4 | 7.4, 10.1 | 23.9, 28.5 | 3,096, 1,464 |
| entries 3 ms apart, six in flight, and spaced as soon as two appends overlap | 10.4, 13.1 | 8.7, 12.1 | 19.3, 23.3 | 3,091, 2,820 |

The third column was the surprise. With a round trip of 1.5 ms, 0.6.1's design is not slow at all. It gives the real figures once a hop takes what it does on a busy host, and then each
millisecond more costs six. So pipelining gains little on quiet machines, and much on busy ones.

## The question for separate machines

This was written before the run. The simulation's nodes take no time to work and its packets are free. On one machine a packet costs a fraction of what it does
between small virtual machines, and no host withholds a core from one node alone. So only separate machines can say:

1. Do pipelined appends still gain once each packet and each sync is paid for, and which gaps between rounds and between entries are best?
2. What is left in the slowest writes: the network, the leader's loop, or the syncs?
3. When a history is loaded into several list nodes, does flow control hold it back, or a stage of the stores? [Loading a history](loading-history.md#loading-into-several-list-nodes) has that answer.

The smallest cluster that gives a log node about its full-scale load, in both data centers, has five log machines of 3 cores a side, and 64 cores in all. It was held for 26 minutes.

## On separate machines

Each side had five partitions, two gateways of 4 cores and one list node, with TLS, 6,400 writes and 60,000 events a second, and 2,000 pages. A trial build changed its settings every 10 s, and each setting ran four times.
Rounds were 3.85 ms apart, as with 11 partitions. "0.6.1's way" is that build with the old limits. **The times are the gateways' own,** as medians of seconds, so an app adds its round trip.
The traffic went through tunnels, whose segments the counts include. No answer was wrong and no call failed.

| | east: p50, p99 in ms | west | the eight slots' p99 | a log node's busy cores, east and west | its TCP segments a second |
| --- | --- | --- | --- | --- | --- |
| 0.6.1's way | 16.7, 28.8 | 14.1, 26.2 | 20 to 35 | 1.03, 0.86 | 19,800 |
| only the gateway's rounds and pipelining | 13.6, 22.1 | 13.3, 20.7 | 18 to 34 | 1.08, 0.89 | 21,000 |
| **all of it, with entries 3 ms apart** | **10.8, 18.7** | **10.7, 18.3** | 15 to 30, and 55 | 1.19, 0.99 | 21,900 |
| that, but entries as one-way messages, and notices after 2 ms | 12.0, 26.7 | 10.8, 18.7 | 15 to 46 | 1.24, 1.09 | 26,100 |
| that, but one batch in flight in Raft | 16.1, 46.2 | 9.7, 15.6 | 13 to 68 | 1.11, 0.94 | 19,800 |
| that, but entries 6 ms apart | 15.0, 38.3 | 12.0, 17.1 | 16 to 67 | 0.99, 0.77 | 17,000 |
| that, but no gap between entries | 9.8, 22.2 | 7.8, 17.7 | 10 to 28 | 1.32, 1.16 | 26,800 |
| rounds 1.75 ms apart, and entries spaced only in a crowd of three | 13.8, 35.4 | 7.7, 16.5 | 12 to 53 | 1.44, 1.39 | 33,000 |
| rounds 6 ms and entries 4.5 ms apart | 14.0, 25.2 | 12.3, 19.4 | 16 to 42 | 1.01, 0.81 | 17,800 |
| the log's workers at a lower priority | 17.3, 47.6 | 10.1, 18.8 | 15 to 59 | 1.17, 0.99 | 21,600 |

**The east's p99 says more about its hosts than about the settings.** One of its log machines lost up to half of its cores, in some slots and not in others. So this run does not show what Raft's window gains by itself. On the calm west it gained nothing,
since a commit took less than the gap between entries. It stays for the simulation's third column.

- In 0.6.1's way, half of a slow write's time was the wait for the gateway's earlier append: 12 to 13 ms.
- A typical write now spends 2.2 ms on its turn, 2.2 to 2.9 on the network, 2.7 at the leader and 2.4 to 3.7 on the commit. That is 10.7 against a limit of 9 for the mean.
- An entry costs each replica about 0.35 ms of processor time. So halving the gap between entries costs a log node 0.2 cores, and takes 1.3 ms or more off the median.
- Entries that travel as calls, with rarer notices, save a sixth of the segments and 0.05 to 0.1 cores. On a connection that is used one way, TCP acknowledges each message with a packet of its own.
- Syncs are not the tail. Under 1% took over 4 ms on machines that had their cores, so the leader still syncs on its loop.

## Starved leaders

Over the slots with rounds 3.85 ms apart, and entries at most 3 ms apart:

| the most that one log machine lost to its host | slots | their p99 in ms |
| --- | --- | --- |
| under 10% of its cores | 21 | 10 to 23 |
| 10 to 25% | 9 | 19 to 28 |
| over 25% | 10 | 30 to 68 |

Such a spell lasted from 15 s to minutes. A starved follower delays no commit, so a leader now hands over once its machine has lost 15% of its cores for a second or two, to a follower that loses at most a third as much.
Followers report that figure with each acceptance. The preferred leader gets the lead back once its machine has not been starved for two minutes. Control's group does not do this, since no request waits for its commits.

A second run switched that off for one minute in three, on each side in turn. The hosts were busier: three of the east's five log machines were often starved at once.

| slots of 10 s in which some log machine lost | leaders stay | leaders hand over |
| --- | --- | --- |
| 15% or more: the median slot's p99, and the range | 37 ms, 21 to 110 (18 slots) | **25 ms,** 16 to 58 (35 slots) |
| the same slots: writes over 25 ms | 31% | 6% |
| 40% or more: the median slot's p99, and the range | 88 ms, 47 to 110 (7 slots) | **31 ms,** 16 to 58 (15 slots) |
| under 15%: the median slot's p99 | 20 ms (6 slots) | 22 ms (13 slots). The four worst had a gateway that lost over 40% |

A hand-over costs something too. The slowest write in the seconds around one took about 50 ms, and at worst 110, and each side had one about every 10 s. No call failed.
That is enough to touch the p99. In that run the lead went back to its preferred node after 35 s, if that was sound just then, and often had to leave again. The two minutes came afterwards, and have not run on separate machines.

I chose the stolen time over the lateness of a timer, which would also see a busy neighbour on the same machine. Netty's timers are up to 1 ms late anyway, which is about what a starved machine adds to each hop.

## What is left

**The floor of 25 ms is not shown at full scale, and busy hosts will miss it.** With five partitions, the gateway's own p99 is 18 ms on calm hosts, and 25 in the median slot with a starved log machine. Eleven will be somewhat worse, and the app's round trip comes on top.
In the second run the east's generator saw a p99 of 40 ms in its median 5 s, over both settings.

- A starved gateway that takes writes is now the largest part. [Starved machines](starved-machines.md) has the clients' side of that.
- A partition whose three replicas are all starved has nowhere to go. A log node holds three neighbouring partitions, so two starved neighbours already slow one of them.
- A hand-over takes a commit, two ballots and a new term's entry, one after another.
- The two turns could be one, if gateways timed their rounds by the leaders' entries. That would save up to 3 ms.

## At full scale

In [0.7.0's run](runs/first-trial-of-the-hot-set.md), the slowest 1% of writes on the row store spent 34 to 39 ms in the gateway's queue, 26 to 29 in the commit, 14 on the network and 5 in the leader's queue.
Log machines lost 0.35 to 0.42 of their three cores on average, and the worst one 1.3 to 1.5. They were only half busy. So I take the waits for delays in waking a core, and not for a lack of cores.

From the code, one write crosses the network six times and changes threads six times: twice each at the gateway, the leader and a follower. It waits for two timers and one sync.
A log node had 9,100 messages a second. The parts below are computed from the rates, with three gateways for writes, and are a little too high in sum.

| a log node's second | messages | syncs |
| --- | --- | --- |
| calls for a reader's own writes | 5,450 | |
| Raft, for three groups with entries 3 ms apart | 2,700 | 1,000 |
| appends | 1,560 | |

| suspect | is it so? |
| --- | --- |
| a request waits for the slowest of many partitions | Yes, of about ten. That follows from partitioning by actor |
| a sync and a packet for each group, and not each node | Yes. But a node leads one group, so its entries have no others to share a packet with. One file for three groups would share a sync only when two meet |
| a commit waits for the leader's disk | Not by Raft's rule. The leader sends first, and two followers suffice. But it syncs on its loop, so acceptances can wait behind that |
| a write waits for earlier appends | **Yes, and needlessly.** Four rounds last 15 ms. With a slower leader, a write first waited for a free place, and then for its own append. It also waited whenever the oldest append was 20 ms old, though answers kept coming |
| gateways search for a new leader | **Yes, and needlessly.** During a hand-over nobody named a leader, so they tried each replica in turn, with pauses that doubled up to 20 ms |

Now 64 appends may be in flight, and silence counts from the leader's last answer. My first version stopped there, and `StalledLinkTest` showed that a stalled link then held up ten writes in place of four.
So at most four appends follow the last answer. For 250 ms after a hand-over's election begins, all three replicas name the successor, and a gateway stays with a node that names itself.

In `AckWaitsTest` with a round trip of 10 ms, the first change alone takes p50 and p99 from 38.0 and 50.3 ms to 29.7 and 33.7. At 5 ms it gains 1 ms, and at 1.5 nothing. The hand-over's gain was not timed.

On separate machines at the full rates, the first version took turns with two other settings, for 34 slots each. These are the generators' times.

| ack p50 and p99 in ms | east | west |
| --- | --- | --- |
| four appends in flight, as in 0.7.0 | 33.4, 116 | 21.8, 83 |
| 64 in flight | 29.5, 86 | 21.4, 70 |
| that, and no gap between entries, which costs a log node 0.1 cores | 30.6, 101 | 22.2, 84 |

Starved load machines of one core set these p99s. Settings that do not touch writes ranged from 84 to 113 and from 70 to 100. So only the east's median shows a clear gain, and **the 25 ms are still missed.**
In an earlier run, 0.7.0 had a p99 of 32 to 48 ms, and of 27 to 32 with no calls for own writes at all.

I did not build these:

- **Serving a Raft connection on its group's loop,** which would save a follower's two changes of thread.
- **Syncing beside the leader's loop.** An entry could then be acknowledged before the leader's disk has it, and the marks of what a log has served would have to allow for that.

## Filler ahead of the records

A sync of a file that has grown also writes its length and its new blocks, and waits for each. So a busy segment now gets 64 KiB of filler ahead of its records, and the next records overwrite it.

| | appending | over filler |
| --- | --- | --- |
| one machine, 2,500 bytes for each sync: the thread's CPU, in alternating runs | 344 and 362 µs | 191 µs; 241 and 262 with 256 KiB of filler |
| [separate machines](runs/what-a-log-machine-spends.md): the median sync | 0.5 to 0.7 ms | 0.4 to 0.5 ms |
| there, a log machine's busy cores | 1.41 | 1.35 |

Zeros would have been the plain choice. But a sector that cannot be read shows as zeros too, and a refill must tell a lost last entry from a log that just ends. A full segment never has filler, so archives and indexes are as before.
Large appends get none, since they would use it up at once. An earlier release takes it for a torn tail, and cuts it off.

## What would not pay

[A trial](runs/what-a-log-machine-spends.md) bounded these before I built them. **The floor of 25 ms is still missed,** on hosts where pages missed theirs too.

- **Asking only the leader for own writes.** It can be made safe without clocks, if a new leader first notes its term at a majority of control, which every read asks anyway. It would save 0.05 cores and about 1 ms, and a failover would then need control.
- **Serving connections on the groups' loops.** In the full run a thread waited about 0.1 ms for a core each time that it woke, by my estimate of the wake-ups. Four changes of thread are then 0.4 ms of 21.
- **Pacing the merges.** Seconds with a large merge were no slower at the median. A resting merge would also hold one of the two threads that a move's scans need.
- **Syncing beside the leader's loop** would not be enough for a stalled disk, since the loop also reads the identity index for each false alarm of a filter.

One partition for three log nodes is the only change that saved much. It needs the mirror's events to be judged in small pieces, or beside the loop, before it can make acknowledgements quicker.

## Order, and being saved once

Pipelining needs no sequence numbers. A request's events for one partition stay in one append, a bulk write has one slice out at a time, and requests that overlap in time never had an order.
The leader judges each append against the entries in flight, as it did with two. A write that is sent again and meets duplicates still gets 503.
`PipelinedWritesTest` keeps several appends in flight through power losses, pauses, partitions and lost messages, and then reads each actor's events back from both data centers.

A link that stalls now holds up several appends in place of one. So no more are sent once the leader has been silent for 20 ms, and light traffic loses only one write to it, as before.

## Wrong guesses

- That the disk or a hot thread made the tail. A node's three log loops together used 0.3 to 0.5 cores.
- That a lower priority for the log's workers would help. They use 0.07 cores.
- That a commit's notice could always wait 10 ms for the next entry. A follower of a quiet group then learns of a commit that much later, so it waits so long only in a steady stream.
- My first threshold for a starved leader was 10%. During an import every machine crosses that now and then, and the lead moved for nothing.

**The full scale is still unexplained.** With the same rates on each log machine, the trial had a median of 14 to 19 ms and 1.4 busy cores, and the full run 20 ms and 1.85 on calmer hosts. Eleven partitions in place of six explain a part.
My untested guess for the rest is each cut's burst: 34 nodes fetch about 1 MB from every log node at the same moment, nine of them hot sets that could wait. To test it, sort a leader's commit times by the time since that burst began.
