# Deleting large files stalled acknowledgements

## Found by

A review of two moves at `box`, by a model.

## How it showed

Both sides' acknowledgements stalled once in each move, to a p99 of 1,100 and 521 ms over 10 s. The one disk was saturated then.

## Cause

A store node's bulk reads and writes [take turns at the disk](move-slows-acknowledgements.md), but its deletions did not. On ext4 with `discard`, deleting a file sends all its blocks to the device at once, and every sync waits behind them.
A move deletes gigabytes of fetched changes and merged files, on all row nodes at about the same time.

A script timed three small synced appends beside each of these, three times, on a virtio disk that other work shared:

| beside them | the slowest sync, ms |
| --- | --- |
| nothing | 11, 13, 5 |
| writing 600 MiB directly, in pieces of 256 KiB | 12, 9, 8 |
| deleting that file | 40, 50, 66 |
| shortening it to nothing, 4 MiB at a time | 20, 8, 8 |

That is about 100 ms for each gigabyte, so the six fetches of `box`, of 1.6 GB each, would give a second if they had been saved. An earlier trial had cleared deletions by the p99 of a sync, which hides one long wait.

**That this caused the two stalls is an inference.** Neither those moves nor a run without a move were repeated with the fix.

## Fix

A node removes a large file's name at once, keeps the file open, and has `Shrinker` free it in pieces of 4 MiB, with a rest as long as each piece took. This is in the node's disk, so it covers the log's files and erased shards too.
A file that is still open, or has a second name, is deleted as before. So is one that would bring the waiting space over a quarter of the free space.

Each node has one more thread. A program that copied a running node's folder could read a deleted file only in part, [until 0.9.3](backup-reads-a-shrunken-file.md).

## Test

`ShrinkerTest` bounds the bytes that are freed at once.
