# The list store: recent runs over a base that changes in place

## The problem

The list store must answer at any of the last few seconds of cuts, hold one version still for a digest,
and take about a million cells a second while history loads. At full scale a shard has 62M feed entries,
12M follows, 1.4M bodies and 3M counters, and eight shards share a heap. A version on every cell, or an
object for every cell, does not fit.

## Options

Only the last was built, so the others were judged on paper.

- **Memory runs alone, merged like the row store's.** The least code. But merging into the bottom run
  needs a second copy of the shard, and the two stores would share every bug, so equal digests would say little.
- **A base under one lock, folded in timed slices.** This was the first plan. One row can be a million
  followers, which fits no slice, and a reader who scans that row would hold the lock as long.
- **A base whose published bytes never change.** A row's new form is built with no lock and swapped in
  under the write lock, together with a watermark. A reader holds the lock for one hash lookup, and learns
  which runs the row already contains. Chosen.

## How it came out

- A feed is an `int[]`, oldest first with an eighth to spare. An append writes beyond what any reader was
  given. Anything else goes through the table's own merger into a new array.
- Followers, bodies and counters turned out to be one structure: rows of sorted cells. Rows up to 1 KiB lie
  in append-only slabs. Wider ones are arrays of 1 KiB chunks, so an insert copies a chunk and the array.
- Each table has 1,024 buckets that rehash and compact alone, or 64 on a small heap.
- Runs merge in fours. Readable versions stop at two rounds, because a run can fold only when all its
  versions are forgotten. Behind a pin they go on merging.
- Each `forgetBefore` folds a bounded amount, so the end of a long pin does not hold up the next cut.
- A scan rests the folding, sorts the table's row keys and reuses the engine's merge.

## Measured

One run of a throwaway program: one shard, JDK 25 with ZGC and a 4 GiB heap, on a 32-core machine that was
busy with other work. It appended 1,000 versions and kept 20 readable: 85.9M cells, of which 56.7M were feed
entries, about 12M follows, 1.4M bodies of 250 B and the rest counter increments. Every feed insert was an
append, and the feed order was a plain comparison of numbers, so real loads will be slower.

| what | result |
| --- | --- |
| merging and folding, one thread | 1.95M cells/s |
| slowest `append` with its `forgetBefore` | 607 ms |
| heap afterwards | 1,216 MiB, where `bytes()` said 1,183 |
| a feed row and 10 counters, read meanwhile | p50 35 µs, p99 120 µs, p99.9 406 µs, most 19 ms |
| a scan of the home feeds, and of the follows | 0.65 s and 4.0 s |

Eight such shards take 9.5 GiB. That leaves too little of an 11 GiB heap for the post directory and the
collector, so full scale needs six or fewer to a 16 GiB node. Follows should be the place to save: nearly
every one pays for a row key and an index slot.

## Short feeds

Five feeds in six have 64 entries or fewer, and an array for each gave the collector a million objects a shard to
trace. They now lie in slabs too. With two shards of the full history, objects fell from 2.8M to 1.1M, and a full
collection from 0.7 to 0.4 CPU-seconds. The heap and the cost of folding stayed the same. Touching a scan's rows in
batches took the two digests from 9.4 to 7.0 and 7.8 CPU-seconds. Wide rows of bodies and followers are most of the objects left.
