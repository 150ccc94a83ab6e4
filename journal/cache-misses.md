# A store's time goes to cache misses, so it takes them in batches

Current for the batches. The path of live events has [since been rebuilt](live-events.md).

Small benchmarks fit the processor's cache, and showed a flat profile. So I built one row node's work at full
size, in a throwaway program: all 46M headers, and 2 of the 45 shards of the full history, then live cuts of
30,000 events. Nearly every hot line was a read of a random place, at about 200 ns each.

## Options

- **Huge pages.** One run with transparent huge pages, under the parallel collector, was no quicker than the spread
  between other runs. I had expected a factor of two.
- **Smaller blocks.** Half the cells in a block changed neither live apply nor point reads, and added 1.5% to a shard.
- **Touching.** Java cannot prefetch, but the misses of a tight loop of independent reads overlap. Code reads
  a batch of 64 places, and then does its real work on them. Chosen.

## Measured

CPU-seconds of the working thread, under ZGC. Two runs each, taken alternately, on a shared machine at a load of
7 to 35. All four gave the same digests.

| | cb5e370 | 8756ab9 |
| --- | --- | --- |
| learning 46M headers | 48.7, 46.0 | 17.9, 17.5 |
| grouping the posts by author | 4.2, 4.2 | 4.4, 4.2 |
| building two shards from the first 86% of the log | 10.0, 9.2 | 7.3, 6.8 |
| and from the rest | 5.2, 4.6 | 3.2, 3.2 |
| their digests | 9.0, 7.8 | 5.3, 5.3 |
| 30 s of live cuts: headers | 1.01, 0.85 | 0.28, 0.34 |
| 30 s of live cuts: two shards' runs | 1.16, 1.06 | 0.88, 1.00 |
| 30 s of live cuts: merges | 0.82, 0.64 | 0.75, 0.80 |
| a feed's first 50 entries, µs | 24, 19 | 12, 15 |
| a point read, µs | 1.2, 1.1 | 1.0, 1.0 |

Scaled to a node's 15 shards, a backfill with its digests falls from about 220 to 140 CPU-seconds, without
the network and the disk. Live apply falls from 0.49 to 0.44 of a core, which is within the noise, and it allocates 7% more.

## What limits it now

- **A digest** reads one fingerprint for each entry, and even in batches that takes about 30 ns.
- **Live apply** asks the filter of every run for each of 225,000 follower rows a second.
- **A gather** finds each key in two or three runs. In `bench peers`, touching indexes and blocks won five
  alternating pairs of five, but by only 5%: 7,810, 7,680, 6,830, 6,130 and 6,820 pages against 7,680, 7,660, 6,070,
  5,780 and 6,270. Touching only the likely part of a block gave 7,300, 7,240, 6,560, 6,280 and 6,620, and was dropped.
  Unlike [the earlier prefetch](peers.md), this one batches all of a page's shards, and asks each filter once.
