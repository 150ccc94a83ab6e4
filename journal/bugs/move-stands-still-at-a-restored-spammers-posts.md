# The move stood still at a restored spammer's posts

## Found by

An independent test of data with unusual shapes, by a model.

## How it showed

One account's 200,000 posts were hidden and restored. After 150 s, no shard's backfill had ended. After any erasure, an export of that history took 36 s in place of 3, and a purge 120 s.

## Cause

Each post, hide and unhide of a chunk took a look-up and four seeks, so a chunk took 6 s. It was declined or timed out, and begun again on the next replica, while the earlier tries ran on. Exports, the stream and the purge made the same seeks to learn which posts were deleted.

## Fix

A post's first takedowns lie among its records. Where look-ups remain, a chunk ends by their work. A repeat joins the running read, or gets its kept result. The search for deleted posts ignores takedowns. See [the design](../bounded-calls-to-the-log.md).

## Cost

Each chunk reads its part of the directory's `siblings` twice, first to find its end. That table has no cell for most events.

## Test

`LopsidedHistoriesTest.aTakedownCostsAboutAsFewSeeksAsADelete`, `SharedReadsTest`, and the script `move_stands_still_at_a_restored_spammers_posts`.
