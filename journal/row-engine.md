# The row engine

Partly outdated. Live cuts now go into [a memtable](live-events.md), and files have [a cache of their own](file-indexes.md).

A shard gets 20 small sorted runs a second, or a few huge ones in a backfill, and must answer at any
cut of the last few seconds. A page does about 200 gets. Since the changes arrive sorted and the log is
durable already, the engine has no memtable, write-ahead log or sequence numbers: a version is a list
of immutable runs, and a read takes a reference to that list without a lock.

All figures come from four cores of a busy 32-core AMD EPYC machine, with the data in the page cache.
Equal runs differed by up to 30%.

## Against RocksDB 11.8.1

One shard: 220,000 feeds of 1.1 KB, 1.4M bodies and 1.4M counters, loaded in four runs; then 4,000
batches of about 2,000 cells; then pages of one feed, 50 bodies and 150 counters. Both engines give the
same sum over their pages. RocksDB has the same rows, native merge operators, ingested files, no
write-ahead log, LZ4, multi-gets and a block cache that holds everything. It pays for JNI, and I did
not tune it further.

| | row engine, two runs | RocksDB, one run | ratio |
| --- | --- | --- | --- |
| bulk load | 0.96, 0.97 s | 2.1 s | 2.2 |
| fan-out, until merges end | 1.17 s (3.4 s of CPU) | 16.3 s (25.1 s of CPU) | 14 (7 by CPU) |
| page p50 | 215 to 262 us | 1,219 to 1,275 us | 5 |
| page p99 | 354 to 420 us | 2,155 to 2,221 us | 5 |
| files | 606 MB | 531 MB | **0.88** |

An earlier RocksDB run took 2.3 s to load and 11.8 s to fan out. A third run of ours, not pinned to
cores, took 1.3 s to load, so twice the speed on bulk load is not certain.
The goal of half the bytes is missed:
with equal rows nearly all bytes are values, and RocksDB compresses the bodies while we do not.

These figures came from `Yardstick`, a test program that is now only in the history. `bench peers`
[replaced it](peers.md), and compares the engines on the benchmark's own data.

## Block size

| blocks of a table read by cell | page p50 |
| --- | --- |
| 768 B | 304 to 327 us |
| 512 B | 281 to 284 us |
| 256 B | 182 to 239 us |
| 512 B or 24 cells (chosen) | 215 to 262 us |

Each block costs 14 to 24 B of heap, so 256 B everywhere is too dear. The limit on cells shrinks only
the blocks of counters, which are the longest to walk and a small share of the data.

Filters and indexes are per segment, so a builder holds 120,000 hashes however large the run, and each
filter fits its keys exactly. An identity index of about 50M cells takes 1,308 MB of files and 138 MB
of heap. A miss took 0.75 to 0.84 us over seven files, and 0.37 to 0.41 us in an earlier run with four
files and 768 B blocks.

## Which runs to merge

When there are too many runs, the engine merges the neighbours with the highest entropy of sizes,
divided by a power of their total. I simulated the choices with runs of size 1:

| choice | rewrites of a byte: 500 runs, 4 kept | 1,000 runs, 7 kept | flushes until four runs of size 30 are touched |
| --- | --- | --- | --- |
| the smallest pair | 53.1 | 57.2 | 79 |
| entropy alone | 7.7 | 4.8 | 3 |
| power 0.2 | 6.4 | 4.4 | 15 |
| power 0.4 (chosen) | 6.9 | 4.8 | 45 |

My first guess was 0.2. It writes a little less, but would rewrite a backfill's runs soon after they
land, which is during the move.

## A cold mapping reads far too much

On a disk whose read-ahead is 8 MiB, touching 50 random bytes of a cold 764 MB mapping cost 2.9 ms and
6 MB of reads each. With `MADV_RANDOM` it cost 60 us and 4 KiB. So the engine wants mappings without
read-ahead, and a cursor that has read 16 blocks in order goes on with plain reads of 64 KiB.

## Closing without waiting

A compaction may still be running when its store is closed, wiped and opened anew. Waiting for it would
hang the one-threaded simulation. Instead every use of a file name passes a fence that closing shuts,
so old work can write only to files that it has open already, which the next store has deleted.
