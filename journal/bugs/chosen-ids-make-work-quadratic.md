# Ids that were chosen to collide stopped a data center's reads

## Found by

An independent test of stress and bad input in release 0.9.0, by a model.

## How it showed

One follow of an author whose 100,000 posts shared a cell of the post directory stopped all feeds, also after a restart. One user's likes of posts that share a row of the view `likes` stalled all stores.

## Cause

Every hash of an id was one that a user can compute and invert. The directory and the view scanned a cell once for each record in it. The tables in memory probed past all colliding keys:
the row store's memtables and cell indexes, the hot set, the log's table of identities, and several sets of ids.

## Fix

Tables in memory use `SecretHash`, whose secret each process draws. Stored keys keep their hashes, so old logs and stores serve as they are.
A directory's cell is sorted and read in one pass, and `newest` gives a boundary in place of reading a huge one. A cell of states is walked once beside its changes.

Cost: a read of the row store or the hot set computes two hashes, since stored and copied filters keep the old one. No format changes.

A first try changed the cache of earlier posts to a linked map with a custom hash, which the library's core lacks. That cache is keyed by the hash instead.

## What is left

These are known from reading, and need new stored keys:

- Colliding posts or likes still share one cell, which each merge reads whole. Millions of them could fill a heap.
- Many actors who agree on their ids and a time can share a key among the old identities.
- A refresh's marks have a public hash of 32 bits, so an author can give a post the mark of another with the same time.
- Content is compared by XXH3 with no secret.

## Test

`ChosenIdsTest`, whose two large cases run out of time on 18468e4a. The tables in memory have no test of their own.
`faults/one_follow_of_an_author_with_colliding_posts_stops_a_side.py` and `faults/one_users_colliding_likes_stall_all_stores.py` pass.
