# The log sends events, and row nodes do the rest

Current, but for the substitutes, which [other relays](relays-that-nobody-waits-for.md) have replaced. It goes on from [relays](relays.md) and [relays-derive](relays-derive.md).

## The problem

At `box`, the fetch was the stage in which processors, and not the disk, hurt acknowledgements. Log nodes spent 45 CPU-s deriving and 16 collecting garbage, and read 12.4 GB of segments for logs of 3.7 GB. Their safepoints took up to 160 ms.
Three row nodes used no relays, so the log sent every change three times. With more nodes, a relay derived only while the log's pace was low.

On separate machines, one starved row machine slowed all the others' fetch, since it relays its share of the chunks and they keep in step.

## Where a log node's time went

This is a profile of 0.10.0's fetch at a fifth of `box`, on eight cores. The row nodes took 1.8 GB.

| the six log nodes, beyond their baseline | |
| --- | --- |
| background threads | 7.0 CPU-s, of which 57% in `ChangeWriter` |
| collectors | 9.6 CPU-s, two thirds of it in the old generation |
| read from segments | 2.4 GB, for logs of 0.7 GB |
| the largest sources of garbage | buffers for deriving, the buffers for reading segments, and one frame of 4 MiB for each answer |

**The collector cost more than the deriving.** Changes stayed in the log's cache for the other row nodes, long enough to grow old. I had taken the threefold reading for one scan for each row node. But by the code, the two sides of the row nodes caused one scan each. I put the rest down to searches, checksums, and reads that cut a large entry short.

## The changes

| change | its gain by itself |
| --- | --- |
| Three row nodes relay too, and a relay always derives | With a prototype at `box`, the fetch fell from 16 to 20 s to between 7 and 12, and the log's background threads from 45 CPU-s to about 10. The log keeps no chunk |
| A like travels as three ids, without its own id and time | The log sends 0.87 of a history's bytes. By arithmetic it is 0.7 for live traffic, which is nearly all likes |
| A chunk's checksums come from the search that found its ends, and a large entry is read once | With entries of 190 KB in one stream, the log read 1.08 times a chunk in place of 1.20, and took 74 ns for an event in place of 89, in one run each. Small entries gain nothing |
| A large answer is sent from its own arrays | One copy and one array of 4 MiB less for each chunk, at the log and again at the relay. It was a sixth of the log's garbage. Not timed by itself |
| Each chunk has a substitute relay | Below |

With all of them, the same profile showed this. Each ran once, on eight busy cores. By then only two copies a side were fetched, so the row nodes took 1.2 GB in place of 1.8, but the log was still scanned twice.

| the six log nodes, beyond their baseline | 0.10.0's fetch | now |
| --- | --- | --- |
| background threads, CPU-s | 7.0 | 1.6 |
| collectors, CPU-s | 9.6 | 1.1 |
| read from segments, GB | 2.4 | 1.6 |

Release 0.10.0 cannot read the short like, so a log node derives as before until the cluster version is recorded.

**The price is independence.** Past 5 million events for each log node, a shard's three copies now share one derivation in every cluster, as they did in large ones. Each copy still reports the log replicas that it read, so control knows that their agreement proves little.
The list copy, which log nodes derived live, is the witness. If it is lost in mid-move, its shards wait up to 30 s for it. Shorter replays still keep two sides apart.

The log still derives for a caller that wants only some shards: a list node, a view, a later round of a catch-up, and a circle of nodes that hold only content or only feeds. Events are 40 bytes each where such a circle's changes are 17 or 29, so the log would send more than it saves in deriving.

## A relay that is absent or behind

A relay's duty is half of what a row machine sends and receives in a fetch. So a machine at half speed can keep up, if the others take that duty over. Each chunk now has a substitute, by a second hash. A relay that has kept a request waiting for 200 ms passes the chunk on, and later takes its own part from the substitute.

| `RelaysTest`: nine nodes, 1,000 chunks | before | with substitutes |
| --- | --- | --- |
| one node at half speed, where relaying is half of the work: the fetch, against at least 20 s with no slow node | 38.2 s | **25.2 s** |
| one node does not replay: what the log sends, in copies | 1.17 | **1.00** |
| one is frozen, or cut off from the log | 1.14 | **1.00** |
| one dies, and starts again from nothing | 1.38 | 1.28 |

**A node may trail only as far as the others can remember.** Otherwise the log would derive every chunk again for each node that trails, which once made a fetch take 165 s. No message is needed for that limit, since each other relay keeps about as many chunks for a node as that node has passed on.
With half of a relay's memory as the limit, chunks were evicted, and the log sent 3% more. With a third it is under 1%.

A relay's answer to a probe used to come from its network thread. So one whose loop hung on its disk passed every probe, and was waited for again and again. A probe now passes through the loop.

None of this has run on separate machines.

## Summing counters, which is not built

Counters are a third of the changes, and I had expected summing to leave a tenth of that. These are bytes for each event of the full history, in 25 feed shards and five content shards.

| counters are summed over | users' | posts' | restaurants' | all changes |
| --- | --- | --- | --- | --- |
| a chunk of 4 MB, as today | 10.7 | 4.9 | 0.4 | 46.4 |
| 16 MB of a partition | 10.4 | 4.5 | 0.3 | 45.8 |
| 64 MB of a partition | 8.6 | 4.2 | 0.3 | 43.7 |
| 260 MB of a partition | 4.7 | 3.8 | 0.2 | 39.3 |
| 500 MB of all partitions, which a relay handles in 10 s | 7.6 | 3.0 | 0.2 | 41.3 |

The rest is follows with 14.1, posts with 13.4, restaurants' feeds with 1.7 and headers with 1.3. Keys repeat too seldom: there are 40M users, and a random id takes seven bytes however it is sorted.

- **Larger chunks** need 64 MB for 6%. With eleven partitions and several chunks in flight, no heap holds them.
- **A relay could hold counters back,** and pass their sums on later. But a row node saves its fetch every 10 s, and a save must be whole, so the last row is the limit: 11% of the changes, or 8% of what enters a row machine. Every chunk would leave a debt, which a dead relay, a full spool and a save must each settle with the log, exactly once.
- **Zstandard** makes posts 1.71 times smaller, which is 12% of the changes, at 3.4 ns a byte to compress and 1 to expand on a busy machine. That saves a row machine about 10 CPU-s of network for 4, of 390 in a move, and needs a native library.

A row machine takes in about 9 GB at full scale, which is 45 s at 200 MB/s. Either option would take 4 s off that.
