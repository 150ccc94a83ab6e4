# Other places that might outgrow a store node's heap

## Found by

Models' readings of the stores, as leads that had not been run.

## How it showed

It did not, in one run each on real processes:

| try | result |
| --- | --- |
| one user follows 700,000 authors with a post each; then a backfill on heaps of 234 MiB, and a list node's rebuild | no node ended, and the feed was served |
| pages of 30 KB posts from 256 row shards on heaps of 192 MiB, for the idle snapshots that keep a window on each file | the live heap of the node that was measured went from 44 to 50 MiB |

## Cause

Three things are still held whole. By the code, each needs far more data than these tries had:

- One feed's markers are one cell. That takes millions of unfollows by one user in one catch-up, or as many authors that the feed refers to.
- After a mismatch, the rows of one digest bucket are listed on the heap. That is a 32nd of one table's rows in one shard.
- A digest keeps a few numbers for each shared row of its shard.

## Fix

None. Markers in several cells would change the feed's format.

## Test

None.
