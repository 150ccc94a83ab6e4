# A fetch without idle cores

Current, but for the log's rate, which now [follows its idle cores](chunks-from-idle-machines.md). [The runs](runs/what-holds-the-fetch.md) have the methods, and [another entry](relays-that-nobody-waits-for.md) the relays.

## The problem

Release 0.11.0 fetched for 71 s at full scale, with 39% of the row machines' cores idle. Probes on separate machines found three causes.

- **The log's rate.** A log machine sent 65 MB/s, which alone makes 53 s. With that limit lifted it sent 85, because its slices were spaced for 100 MB/s.
- **Sorting headers.** Every node gets the header of every post, and sorts them 3 million at a time. That took 0.7 s or more under a lock that every partition needed, on all nodes at the same moment, about 14 times in a full fetch.
- **A short window.** Nine chunks of each partition were in flight, which is a third of a second at the rate that we wanted.

A profile also showed that a fifth of the fetch's computing was the first touch of memory, at about 2 s a GB.

## The changes

| change | its gain by itself |
| --- | --- |
| A log node with its own machine worked at 60 MB/s for each core in place of 34, and spaced its slices for 50 in place of 33. [That was taken back](#the-logs-rate-was-too-high) | Lifting the first limit alone took a fetch from 26 s to 21, with 7% more data but warm code. The second was not timed by itself |
| 24 chunks of each partition are in flight, within a sixteenth of the heap | Not timed by itself |
| Headers are queued, and sorted on a worker | At first only the partition that filled the sorter waited. But a save waits for all partitions, and they for the save, so the log's output fell to a third for 2 s in every 10. The separate thread came after the runs, and is not timed |
| An empty row node touches the memory for its sorts while it waits for the move | The first touch fell from 8.4 of 45 CPU-s to 2.4 of 33, for about as many bytes of sorts |
| That memory is lent as it is, and not freed and mapped again | It should remove most of those 2.4. Not profiled |

A shared machine keeps its rate, since there the row nodes' work on each chunk takes the log's cores too.

The memory that is touched ahead goes by the log's length. Touching the whole cache at the start would be simpler, but several containers on one machine would each take half of its memory for a few events.

With all but the later changes, **12 to 16% of the row machines' cores were idle in the fetch,** and their hosts took about as much. The log was no longer the limit: it sent 63 to 70 MB/s of the 120 that it may.

## How the time falls with more row machines

These are seconds at full scale, with 11 log machines. They are **arithmetic:** the columns for 12 and 24 are runs at two fifths of the data times 2.5, on busy hosts, and the others lie between them.

| row machines of 4 cores a side | 12 | 15 | 18 | 21 | 24 |
| --- | --- | --- | --- | --- | --- |
| fetch | 77 | 61 | 51 | 44 | 40 |
| builds | 50 | 42 | 37 | 34 | 31 |
| catch-up, digests and trial | 25 | 25 | 25 | 25 | 25 |
| the move | 152 | 128 | 113 | 103 | 96 |

That needs one content shard for each node of a team, which `deploy` [now plans](runs/twice-the-peak.md#the-slice). Some costs do not fall with more machines: every node takes in 1 GB of headers and sorts them, for about 11 CPU-s, and compiles for 12. The log's higher rate allowed 30 s.

## The log's rate was too high

A full run with that rate, 24 row machines and 12 log machines a side moved in 86 s, and half of the east's row machines had fetched after 43. But the ack p50 rose from between 20 and 30 ms to about 60 in the fetch, and the move's ack ratio was 1.93.
The eastern log machines sent 85 to 110 MB/s. Most had about 0.9 of their 3 cores idle before the move, and 0.2 to 0.7 during the fetch. Their loops then waited for a core two to three times as long as they ran.
My runs had half of the live events, so their log machines had more to spare.

So the rate and the slices are those of 0.11.0 again. The rate rises from there by up to two fifths, in steps of half a second, only while half of the machine stays idle. Time that the host takes does not count as idle.
It never falls below the old rate, since [a pace that followed the load](pace.md) once made the whole fetch wait for the busiest log node.
At the least rate, a log machine of 3 cores sends 65 MB/s. By arithmetic the fetch then takes at least 53 s with 11 of them, 49 with 12 and 39 with 15, whatever the table above says. I do not expect even that rate to keep a ratio of 1.25 on three cores, and a fourth should help more than a lower rate.

## Options that were not built

- **Builds that overlap the fetch.** They would only fill idle cores, and few are left. The first pass of every sort already runs there.
- **Summing counters over longer ranges.** If each relay kept to one partition and summed for 10 s, the changes would be a sixth smaller. By the profile that saves about 5% of a row machine's CPU, and it ties chunks to relays, which the new relays cannot have.
- **Building each content shard once, and copying its files.** That would save two thirds of the content's sorts and some bytes. But a third of the nodes would do all of it, and [the copies would be one build](replay-or-ship.md#why-not).
- **Merging the headers on several threads.** Feed shards wait about 5 s for it at full scale, while the content shard keeps two cores busy. So it would gain about 3 s.
- **Finding chunks' ends without reading.** The searches are a third of a log node's work on a chunk, but most of that is the first read of data that the scan then needs.

## Wrong guesses

- I took noisy runs, in which the higher rate showed no further harm to acknowledgements, as leave to raise it.
- I moved the keeping of chunks to workers, to put it ahead of the presort. It has half of the background threads anyway, so that was undone before it was timed.
- I expected the log's sending to be what slows acknowledgements. [Bare bytes, reads and computing each did little harm](runs/what-holds-the-fetch.md#acknowledgements).
