# Each row file has a hash index, which is built before anything reads it

Current. [Short-cache](short-cache.md) changes what gives way first.

## The problem

At full scale, 0.2.0's row nodes [could not carry the reads](runs/runs-of-0.2.0.md). Its [cell cache](memory-budget.md) was filled by reads, so it was empty at a cutover.
A page makes 172 lookups, each in about nine runs: 1,580 filter probes, and 404 system calls when no cell is cached. That cost about 1,100 µs, where the model had
promised 118 at 99% hits. The model was wrong: a team of row nodes reads a post about 11 times, so 9% of the lookups of posts must miss. After 20,000 pages the cache had 45% hits.
`box` had hidden this, since there each post is read 16 times as often.

## The options

A study measured a page's gather alone, with no network, on the content of one full-size node. Times are µs of CPU, and equal runs differed by up to 50%.

| design | 7 files | 3 files | after the page cache is dropped |
| --- | --- | --- | --- |
| 0.2.0 | 800 to 1,300 | 575 to 835 | 1,260 to 1,770 |
| 0.2.0 with no cell cache | 1,700 to 1,900 | 800 to 890 | |
| mapped files, and no memory of its own | 535 to 935 | 365 to 450 | 1,390 to 2,500 |
| tables copied whole into memory | 450 to 760 | | |
| 0.2.0's cache, filled by a scan beforehand | 200 to 255 | 140 to 205 | |
| **a hash index for each run, over mapped files** | 300 to 370 | 190 to 230 | 195 to 340 |
| and likes in the post's own cell | 200 to 320 | 121 to 150 | |

Filling the old cache is as quick, but takes 30 s of CPU against 3 to 6, and keeps its versions, locks and eviction. Shadow reads would need three minutes of full traffic.

## What I built

The index, with these departures from an earlier prototype. I reasoned the first three out, and did not measure them against it.

- **No mappings.** Once the index and the summaries are in the node's own memory, a page reads a file only for its feed's row and a few old posts. A mapped read saves
  about a microsecond on each. But it can fault, which stops the JVM's safepoints for as long as the disk takes, and it reports damage as an `InternalError`. It also needs a guess at what is
  resident. `preadv2` knows, and every block that comes from the file is checked again. So five of the prototype's traps do not arise.
- **No change of format.** Likes in the post's cell, and a table for authors, would make every copy rebuild. In `bench node` the lookups are now a third of a page's cost, and
  the two would save under a third of that.
- **No index on memory runs.** That prototype showed that building it costs what it saves.
- **One budget for the node, and no eviction.** Each part of a file's cache is a range whose start is the most useful: an index has its slots first, and then its records by age.
  So giving way is one `madvise`, and a reader checks one stamp. All files are filled to one level of rank and age.

## Wrong guesses

- I first gave each file an equal share, and what a small one left to the others. But after a replay a shard is a dozen small files, which took nearly all of the cache, and their merge's
  result had almost no index. The first pages spent 42% of their time in file reads. Letting the inputs give way afterwards was not enough: the result's growth queued behind the next merge,
  and one run of `bench node` paid 1,500 µs for each gather. One level for all files does not depend on how many there are.
- With half of the spare memory, nearly every gather met a post that the cache had left out, and was done twice after the page cache was dropped. Disk readers took 3.2 CPU-s of a
  run, and take 1.0 with three quarters.
- Touching slots in the loop that computed them did not overlap the misses: 19% of a gather's call. A loop of their own takes 11 to 14%.
