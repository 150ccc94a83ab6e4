# Less work in a row node's move

Current, since release 0.13.0. **A row node needs 12 to 14% less processor time for a move, and a small one a third less. That is far from the limit.** The gain in a whole move's seconds has not been measured.

## The problem

In [the full run of 0.12.0](runs/where-the-time-goes-in-0.12.0.md) row machines were 74 to 84% busy, and computed for 167 s each.

## The method

A throwaway copy of `bench node` planned 24 row machines a side, and stopped after the digests. The node had nine feed shards and one content shard with 0.4 of the data, and its full heap: 116M entries, 2.2 GB fetched and 2.7 GB stored.
It derived and relayed nothing. The parts are async-profiler's samples.

The machine was a busy Intel one, on which one build's cost varied by 35% from run to run. So the two codes of each comparison ran at the same time on the same four cores. A part of 2 s then still varied by about a tenth.
All runs gave the same digests as 0.12.0.

| CPU-s from the order to the last digest, with the compiler's | 0.12.0 | the other |
| --- | --- | --- |
| 0.13.0 before this work (c80d65c2) | 82.3 | 83.8 |
| with this work | 80.3 | 70.5 |
| the same again | 75.7 | 65.2 |

So the fixes of 0.13.0 had cost nothing that these runs can show. With 0.05 of the data, as much as a node has at `box`, one run went from 18.1 CPU-s at c80d65c2 to 12.0.

The real `bench node --against` 0.12.0 ran once, at `--fraction 0.1` on those four cores. **Its build showed no gain,** with a ratio of 0.99. It orders the copies at once, so nothing is rehearsed, and it leaves the compiler out.
Live events took 1.07 times the CPU on row nodes and 1.02 on list nodes, and pages 0.90 to 0.94. I take all of those for noise, but did not repeat the run.

## Where the time goes

These are the means of the last two comparisons. The limits are estimates for this machine, where a pass through memory moves 4.5 GB/s and a sort in the processor's cache takes 15 to 50 ns a record.

| CPU-s | 0.12.0 | now | limit | what sets the limit |
| --- | --- | --- | --- | --- |
| the compiler | 9.3 | 5.1 | 0 | |
| the loop: receiving, and the node's reports | 7.9 | 8.0 | 2.5 | decrypting, and two copies of each byte |
| the spool, and the kernel's part of all disk calls | 3.7 | 3.8 | 2 | one copy and one checksum |
| the collector, and the first touch of memory | 3.5 | 3.0 | 1 | |
| sorting 18M headers into the posts' table | 3.9 | 3.6 | 1.5 | 80 ns each |
| sorting about 20M follows, and as many deliveries | 6.5 | 6.2 | 2.5 | 80 and 40 ns each |
| walking the authors, and the join | 5.1 | 3.2 | 1.5 | |
| writing the follows | 2.5 | 2.5 | 1 | 50 ns each |
| reading the deliveries' posts | 4.7 | 4.5 | 2.5 | about 60M lines of memory, at random |
| sorting, packing and writing the rows | 4.7 | 4.3 | 2.5 | 20 ns an entry |
| counters | 6.6 | 6.5 | 3 | |
| posts' bodies | 3.8 | 3.6 | 2 | coding the texts |
| filling the cache | 5.1 | 4.8 | 2 | |
| digests of feeds | 4.8 | 3.3 | 1.5 | reading 1.8 GB, and 8 ns an entry |
| digests of other tables | 3.9 | 3.9 | 2 | |

**No part is over a tenth, and most are at about twice their limit.** The node wrote 5.3 GB and read 3.4, which is 3.2 times what it holds. That did not change.

## The changes

| change | gain by itself, CPU-s |
| --- | --- |
| **An idle row node rehearses a build** (`BuildWarmup`) | the compiler 3.7 to 4.1, and other threads up to 1.4. It is the same for any amount of data |
| **A large table of posts lists its heads apart,** and an empty shard passes the authors whom nobody in it follows. Each shard had read all of the node's posts twice, only to find their authors | 2.4 |
| **A digest hashes a row's runs a stretch at a time.** After a catch-up most rows have two runs, which it had merged entry by entry | 1.0 to 1.7 |
| Memory that was touched ahead is kept for the replay. Opening the first empty copy had given all of it back | 0.3 to 0.5, where the host kept the freed pages. It should be more where the host takes them back |
| A delivery's posts are touched for up to 20 lines in place of 6 | 3% of a feed shard's build, in each of two runs of a single shard |
| A row of one chunk keeps its own list of authors | 0.2 |
| Stamps are read without a loop, and the cache and the posts' copy are reached by address | 0 to 0.6 together, which is about the noise |

### The rehearsal

[Mock moves](mock-moves.md) had gained as much in 0.2.0, and were deleted with the code that they stood on. This one uses only the derivation and the engine: 400,000 made-up events, three shards and three rounds.
It takes 3 s on an idle machine, and about 10 CPU-s with the compiler's. So it waits until the log has 10M events, and small clusters never pay for it. A node that is started just before its move gains nothing.

What is still compiled in the move is mostly the network's code and the store's loop, and about thirty methods of the build that meet a branch for the first time.

**Its first version made the build slower,** by 6 CPU-s. The rehearsal's tables of posts are on the heap and the move's are not, so the loop that touches posts had met two sorts of memory. Each read then became a call, and the cache misses no longer overlapped.
A node that replays after live steps could have met the same. Each sort now has its own loop.

### What the digest still checks

The sum is linear in the runs, so they could have been hashed with no merge at all. But an entry that two runs hold would then be hashed twice on every copy alike, and pass. The stretches keep that check.
List nodes use the same code for a row of several runs. Their gain was not measured.

## What lost

| option | result |
| --- | --- |
| Deal a large sort's records into buckets as they come, and sort each bucket in the processor's cache at the end, with no merge (be861b6b) | The sorts took 18.1 and 18.9 CPU-s for 19.6 and 19.9, and the compiler 1 to 2 more. It also moved up to 0.9 s from the fetch into the sort of posts, which every feed shard waits for |
| The radix sort with 14 bits, with smaller groups for insertion, or ranking those without branches | equal, or up to half as slow again on headers and follows |
| The compiler's usual inlining | 10 CPU-s more of compiling, and no gain that showed |
| No vector code, and less unrolling | no change, even in the compiler's time |

## Wrong guesses

- **I took the collector for a tenth of the work.** That came from `bench node --fraction`, which shrinks the heap with the data but fetches as fast. With the full heap it took 3 CPU-s in place of 12.
- **I took the sorts to be bound by memory.** Dealing cut their passes from about thirteen to five. But its scattered writes waited for one another, and once they were touched first, the mispredicted branches among one author's records were left.

## What stands in the way

- The cache's outlines of follows are made by unpacking the file that was just written, for 3 CPU-s. The writer could keep them, but at full size they exceed its part of the heap.
- Every node sorts all headers, and the merge of that sort runs on one thread while no feed shard can begin.
- Each follow is turned into the bytes of a cell three times: for its block, for the outlines and for the digest. Only an engine that passes typed fields would end that.
