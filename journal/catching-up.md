# Catching up after a partition or a restart

Current. [Backlogs](backlogs.md) adds a slow start, and [power-cut](power-cut.md) a higher priority after an outage.

In [run 6.4](runs/full-scale-runs.md) the two sides needed 9 and 13 s for a minute's backlog of 9M events, against the
promised 10. That run was not profiled, so I measured the parts. With the change below, [run 8](runs/full-scale-runs.md#run-8-766e8eb-seed-35) took 9.1 and 9.3 s, and overloaded one side.

| part | cost | how I know |
| --- | --- | --- |
| reconnecting | 0.25 to 0.50 s on a local cluster, in five cuts of 6 s. Up to about 1.2 s where packets are dropped, since an attempt lasts 0.9 s | the second figure is from reading |
| the mirror | a pull carries 6 MiB of a partition's 50 MB. Locally, 800,000 events showed after 2.7 and 1.5 s | at full scale, the same log nodes loaded over 2M events a second |
| control's limit | 1.5M events a second, so 6 s. It falls once the stores lag by over 250 ms | reading |
| a row node's work | 1.2 µs an event in cuts of 30,000, 0.85 in cuts of 165,000 and 0.7 in cuts of 660,000 | a throwaway program with one of 48 shards, 14M posts and the full rates, times 16; two runs after a first of 1.5 |

So 7.5 s is the least. I had expected the row nodes' processors to take the rest, but three cores at 0.85 µs are twice
what control admits. The likelier cause is the fetch. A store fetched one cut ahead, and only if it knew that cut when
its own fetch ended. While the mirror keeps log nodes busy, a slow fetch is paid for each cut, and control takes that lag
for an overload.

## Options

A throwaway model of control's rule and one store gave these seconds for the backlog, without the reconnect, and the
highest lag in ms. At 1,500 ms the log refuses writes.

| the store applies, a second | a fetch takes | before | cuts as far apart as the lag, up to 600 ms | that, and 2.2M a second | two cuts ahead |
| --- | --- | --- | --- | --- | --- |
| 1.2M | 100 ms | 9.2, 705 | 10.8, 995 | 10.4, 1,425 | 9.2, 705 |
| 1.2M | 300 ms | 14.4, 1,300 | 13.0, 1,130 | 12.2, 1,625 | 9.7, 735 |
| 1.8M | 100 ms | 6.9, 485 | 8.4, 715 | 7.3, 980 | 6.6, 320 |
| 1.8M | 200 ms | 8.5, 745 | 8.9, 905 | 8.2, 995 | 6.6, 435 |
| 1.8M | 300 ms | 14.7, 1,135 | 9.9, 1,085 | 8.8, 1,140 | 7.2, 535 |

Fetches of 200 to 300 ms would explain both measured times, though I have no figure for them. Every change to control's
rule lost somewhere, in time or in lag. Fetching ahead lost nowhere, so a store now asks for up to three cuts as soon as
it knows them. `AdvancerTest` has a log that takes 300 ms for cuts 100 ms apart: the store stays within four cuts, and
before it fell further behind.

A store that applies under about 1.2M events a second, four times the usual load, still misses the 10 s.

## After a restart

Since 0.12.0 this replay [is hurried](power-cut.md) while reads wait for it.

Each copy is saved at its own time, so a restarted row node replayed 16 ranges in turn, for two minutes at full scale.
Now the hindmost copy goes as far as the next, and they go on as one. In `AdvancerTest`, eight copies read 4,000 events
where they had read 29,200.

My first version let any copy lead, so one in mid-backfill would have kept the others waiting. Only copies within an
eighth of each other share now. I saw that while reading seed 6100279, the one failure in a sweep of 600: a node with a
16 KiB heap replayed at little over the traffic's rate, and was not ready in 30 s. No answer was wrong. That replay was
of one copy from nothing, so sharing did not slow it, and the seed passes now only because its run takes another course.
The next 2,400 seeds, from 6200000, passed, and so did `chaos --seed 6101 --minutes 3`, with 14 faults and 67,845 answers.

## A longer catch-up goes on serving

At full rates a minute's partition took 18 s to catch up. Gateways allowed 9, and then refused reads in both data centers, so 17,840 failed. The repaired link had caused the outage.

The two sides now count as parted until the catch-up ends, provided that it gains half a second each second. There were three ways to judge that:

| option | verdict |
| --- | --- |
| only a later deadline, of twice the partition | A side that gains nothing would serve old answers for minutes |
| the other side sends the time of each cut | It is exact, but needs new fields in two messages and in control's checkpoint |
| the gateway spreads the partition's events evenly over it, and uses its own samples after that | Taken, as `CatchUp`. It is exact for a steady load, and needs no message |

The rate is an average since the heal, because cuts come in lumps. A standstill of 3 s still gives 503.

A gateway that starts after the heal [learns of the catch-up from control](bugs/gateway-started-in-a-catch-up-refuses-reads.md). One gap remains: a side that took writes as fast as
its stores could apply them leaves an equal side no room to gain half a second each second.

## A backlog gives way on log nodes

### The question for separate machines

In [the full run of 0.8.0](runs/full-run-of-0.8.0.md) the mirror needed 7 to 10 s for a minute's backlog, and the median acknowledgement took 150 to 360 ms for just that long.
Do small entries with rests between them cure the acknowledgements, and how fast is the mirror then? What bounds the catch-up next?
The answer depends on how long a thread waits for one of a log machine's three cores, beside its network's own work, which one machine cannot show. Three partitions at their full rates are the smallest cluster that has that load.

### What the full run's samples say

In the first 5 s after the heal the list nodes applied about 0.5M events a second, then 0.9M, and 1.5M only once the mirror had ended. Their workers never used over 1.6 of four cores. So the log was the bound, and not the stores.
Most mirrored bytes arrived in the first 5 s, but a cut needs every partition, so the quick partitions only took cores from the slow ones.
A leader judged slices of 8,000 events back to back. A write needs several turns of that loop, and waited behind a slice or two for each.

### The trial

Each side had three log machines of three cores, 82,000 events a second in all, and an eighth of the history for each partition. The list store served, and no move ran. Hosts were busy, so **on each side one machine came to lead all three partitions**, which is the worst case.
Each row is one run. The usual median acknowledgement took 15 ms.

| side | events in an entry | rest after each, against its judging | events a second for each partition | seconds apart, and to catch up | acknowledgements meanwhile, ms |
| --- | --- | --- | --- | --- | --- |
| east | 8,000, as before | none | 200,000 | 60, 6 | p99 946 |
| west | 1,024 | twice | 88,000 | 60, 12.5 | not taken |
| west | 1,024 | once | 95,000 | 30, 7 | median 30 to 36, slowest 95 |
| east | 1,024 | none | 140,000 | 30, 5 | median 56 to 71, slowest 140 |
| east | 512 | none | 122,000 | 30, 5.5 | median 37 to 45, p99 82 |
| west | 512 | none | 105,000 | 30, 6.5 | median 34 to 44, slowest 90 |

Small entries do nearly all the good, and the rests cost more speed than they gain, so they were dropped. Entries have 768 events, between the two sizes that were tried. Pulls of 1 MiB in place of 6 made no difference that I could see.
The mirror was the bound in every run: control waited for it in over eight steps of ten, and the stores trailed by at most 250 ms. About 1.3 s of each catch-up go to connecting and to the pulls' growth.

Two smaller changes were not measured alone. The source read twice as much log as it sent, since it expected both streams there. And a backlog now stays within about two seconds of the visible cut,
so quick partitions wait for slow ones, and a busy machine does not spend a catch-up's first seconds on the mirror alone. The price is that slow stores also delay the events' second copy. Stores that stand still for a second do not.

### A second question for separate machines

With the chosen sizes, how long does a minute's catch-up take while the row store serves? And does a history now load as fast as with the first flow control? The same small cluster answers both.

It ran once, with row machines of four cores. The link was cut for 60 s in mid-move, and both sides had cut over by the heal. One log machine on each side led two partitions.

| | east | west |
| --- | --- | --- |
| from the heal until the backlog was visible, polled every 2 s | 6 s | 6 s |
| most events shown in a second, where the traffic has 82,000 | 634,000 | 696,000 |
| ack p99 at the gateways, before and at worst | 13, 73 ms | 13, 57 ms |
| page p99 at the gateways, before and at worst | 9, 26 ms | 9, 28 ms, and up to 41 in the next 6 s |

So acknowledgements still take five times as long for those seconds. No answer was found wrong, but I ended the run during its final check, so it has no count of failed calls. **The full scale has not been run again.**
Its identity index is eight times as large for each partition, and the slowest of eleven partitions counts.

The next gain is in the leader's loop. Judging a mirrored event takes 1 µs on an idle machine and 3 to 4 on a busy one, and the filters could be asked on another thread.
