# A move's disk and page cache

Current, but for two things since 0.11.0: [sorted runs stay in memory](scratch-in-the-cache.md) where they can, and [packing](row-bytes.md) makes a row copy 0.73 of its list copy. The estimate takes 0.8, which is a feed shard's ratio with random ids, and so overrates most apps' copies.

## The problem

At full scale a row node wrote 36 GB and read 40 for a share of 13, all through the page cache. On a virtual machine the first touch of a page costs 1 to 4.5 s a GB, and `pwrite` was 86%
of its background time in the fetch. Nodes with content ran out of disk, at up to 2.9 times their share.

Memory that has been free for a few seconds goes back to the host, so no page stays cheap: 1 GiB took 4.5 s to touch, 0.05 s just after it was freed, and 1.5 s four seconds later.

## The changes

| change | what it gained |
| --- | --- |
| Scratch files past 4 MiB, and row files past 16 MiB, are written with direct I/O, and scans read them so. A call that fails is repeated through the page cache, which serves tmpfs | not measured alone. A plain writer took 0.3 cores for 4 to 5 GB/s, and 0.9 for 0.6 to 1.1 through the page cache |
| A spool or sorted run frees its space as it is read | the peak fell to 1.25 times the copies with all shards built at once, and about 1.1 on separate machines. It was 2.0 with the sorts below alone |
| Content lies on all row nodes of a team | each of five fetched 1,910 to 1,934 MB, where a node with content took twice the others' bytes. A gather makes five calls and not three |
| Feeds are left out of the node's cache | over half of the fill, which took 12 s and more at a quarter of the data. A fixed part of the feeds is a worse choice than the blocks that are read |
| A replay's files are cached as they are finished, in memory that was touched during the fetch | no fill is left before verification. Not measured alone |
| An idle machine gets one more builder than it has cores | three builders kept 2.0 to 2.4 cores busy. Not measured afterwards |

Seven changes to the build itself were each measured on one full-scale shard, in CPU-seconds:

| change | before | after |
| --- | --- | --- |
| counters are summed by sorting bare keys, where hash tables spilled again and again | 26.2 | 12.7 |
| a merge keeps its keys in its tree: a feed shard | 11.7 | 10.2 |
| one pass over the spool, and posts go into one file: a content shard with its merges | 14.6 | 12.6 |
| a delivery touches four lines of its posts | 10.2 | 9.5 |
| a digest hashes a row's runs as they are added up | 3.0 | 1.9 |
| a catch-up joins the follows by one scan | 2.6 | 1.6 |
| the log sorts counters as bare keys: a partition | 7.1 | 5.7 |

With all of these, `bench node --only row --fraction 0.4` gave 0.65 CPU-seconds for a million entries, in one run on a busy machine with no other release beside it.
That benchmark gave a shard a sixteenth of its memory for new runs, since the node divided it by the layout's estimate. It now divides it by the shards that it has open.
Releases up to 0.3.0 still have that handicap in it, so their live cost there is too high.

## What failed

Direct I/O first made a catch-up slower than the build. Follows had been read from the page cache that the build left behind, and now came from the disk, one at a time.
The scan answers for single pairs too now, and the follows are cached before the catch-up.

## The estimate

A row copy takes 0.84 of its list copy. The peak is 1.15 times the copies, and 1.5% of all list copies for the headers, which every node sorts.
These are fitted to one run of `bench node --fraction 0.4`, which peaked at 4,183 MB where they give 4,072. Data of another shape differs: long texts come nearer to 1, and counters to a third.

A replay that still finds the disk full loses the work on the shards that it has not finished.
