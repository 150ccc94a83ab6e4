# The row store caches whole segments, and a backfill leaves recent posts in a run of their own

## The problem

The engine began with no cache of its own: it mapped its files and trusted the page cache. Two things broke that.

- With the machines' 8 MiB read-ahead, a cold mapped read cost 2.9 ms. With `MADV_RANDOM` it costs 60 us,
  but then a cold page of 200 keys is 200 faults.
- Fan-out reads a follower row for each post in each shard: about 150,000 reads a second on a full-scale row
  node. Those cannot go to disk at all.

## First try: counters, follows, then bodies, in 42% of a 10 GiB heap

Commit 6c67d0e, first full-scale run. A row node held 10.6 GB in 16 shards, with 4.8 GB of page cache. The
cache was about used up by counters and follows, so bodies came from disk, and shards cut over while their
neighbours were still being read back for verification. The network threads sat in page faults, pages took
0.5 to 2.5 s, and reads failed with 503. No answer was wrong, but the row store could not carry the load.

## Second try: newest first, in 72% of a larger heap

- The heap is 80% of the machine, and 72% of it is resident data, less the post directory's share.
- Counters and follows are cached whole. Bodies and feeds are cached newest run first.
- Bodies are keyed by author, so recent ones are spread over every block of a run, and a block cache would
  have to hold them all. So a backfill that will not fit ends its first range at 86% of the log. The rest
  joins the catch-up, which had to happen anyway, and becomes a small run that holds what first pages show.
- The directory stays on the heap during a replay, which reads it at random, and is mapped afterwards.
- A node reports no digest until all of its digests are done, so no cutover lands on a busy disk.

A cached segment is verified once and read in place, which also saves the copy and the checksum of each read.

## What the second full-scale run corrected

At 5eba3a2 the row heaps filled during verification, and pages took 1 to 3 s. A digest pins its snapshot for
a minute or more, and files that a merge had replaced meanwhile stayed cached beside their successors. Now a
replaced file leaves the cache at once, and the resident part is 63%, since ZGC needs the room.

The same run spent about 130 s catching up with the log after its first range, because each post's fan-out
read follower rows from a cold disk. Follows are now cached from the start of the catch-up.

## What this means for the benchmark

Evicting the files from the page cache does not empty this cache, as it would not empty any database's own. At
full scale the old feeds, the old bodies and most of the directory, about half of the data, are then cold.
