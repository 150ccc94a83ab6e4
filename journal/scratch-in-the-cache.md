# Sorted runs stay in the cache's memory

Current, since release 0.11.0. It goes on from [move-disk](move-disk.md).

## The problem

In a move at full scale a row node wrote 33 GB and read 37, for a share of 13. That is 5.4 times the share, where the floor is 3 and a perfect move has 2: one write, and one read for the digest.

Only the totals and the fetch were counted there. The other parts are arithmetic.

| what | written, GB | read |
| --- | --- | --- |
| the saved fetch | 8 | 8, by the presort |
| sorted runs of follows, deliveries, counters, posts and headers | about 12 | about 12 |
| the row files | 13 | 13 for the digests, and about 4 to fill the cache |

Meanwhile the node's cache, which is about half of its memory, stood empty until the first file was finished.

## The changes

| change | what it does |
| --- | --- |
| **The cache lends what it does not use** (`CacheLoans`) | A scratch file's blocks keep their places, but lie in borrowed memory, which is returned as they are read. What finds no loan goes to the disk as before |
| The presort takes fresh blocks from memory | The fetch is still saved, but no longer read back while the presort keeps up |
| A large first file's posts and counters are cached after its build | The catch-up reads only follows, so the store's upkeep caches the rest beside it. The copy is still not verified before that is done. At full scale the content shard had been each node's last, by 7 s, and this is a third of its second pass |

These are the process's own counts in `bench node --only row --fraction 0.2`, from its start to the end of its digests. The node has half of a real one's shards, and a tenth of its memory. Each line is one or two runs, from before the last change to the code of texts.

| code | written, GB | read | holds | times that |
| --- | --- | --- | --- | --- |
| 0.10.0 | 4.34 | 4.49 | 1.67 | 5.3 |
| only the fresh blocks | 4.34 | 3.70 | 1.66 | 4.8 |
| only [packing](row-bytes.md) and the loans | 2.92 | 2.89 | 1.43 | 4.1 |
| **all three** | **2.92** | **2.10** | 1.43 | **3.5** |

So 43% fewer bytes pass the disk, and **the floor of 3 is still missed.** In a single feed shard's build the loans took 165 MB from the writes and as much from the reads, which is all of its scratch.
At `box` nothing changes, since its sorts fit the heap.

## Who gives way

| option | why or why not |
| --- | --- |
| the cache waits until loans are returned | a paused backfill keeps its sorted runs, so the shards that were hurried ahead of it would never be verified |
| the cache makes do with the rest, and grows later | copies would cut over with a short cache, and growing scans their files again |
| **the cache recalls loans,** and their blocks are written to their places in the file | chosen. The cache behaves as if nothing were lent. If that write fails, it is the sort that fails, as it would have earlier |

An earlier entry [put this aside](move-pipeline.md#options-that-lost), since it saves little of the builders' time. That still holds: it saves the disk.

## What is left

- The saved fetch is written once, and is most of what exceeds twice the share. Saving the sorted runs in its place would end that, but a restart would have to resume the sorts.
- The cache is filled from the disk wherever a file's hot tables exceed what its writer keeps on the heap.
- Sorted runs are plain words. Steps from record to record would take about a third off, which matters only where the cache is too small to hold them. Not built.
