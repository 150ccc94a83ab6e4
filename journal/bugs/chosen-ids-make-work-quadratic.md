Outdated: what was left of this in the views has ended with [their secret key](../keyed-views.md).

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

Release 0.9.2 gave two stored keys a secret as well. Both belong to one replica, which keeps the secret beside them, so no nodes have to agree on it.

- The post directory hashes the ids of new posts with it. An earlier post keeps its cell, also for a later delete or twin, so no cell grows further and nothing is rebuilt.
- New files of old identities have secret keys. Before, actors who agreed on their ids and a time shared one key. That made a retirement quadratic, and gave 409 to a new identity.

The directory and the catalog of old identities are now at version 2, and a folder's label is at 6.

## What is left

- **One user's chosen likes still share a cell of the view `likes`.** It takes about 18 bytes for each, and every step that touches it reads it whole, so tens of millions could fill a heap. They can also crowd the row of another post's likers, whose list then reads slowly or is refused.
  Log nodes compute that key, gateways name it in reads, and digests compare it between nodes, so one node cannot change it alone. Letting a store spill a full cell under a secret key was worked through, and given up:
  which likes spill depends on their order, so digests would differ, and a gateway's read names no author. It needs a second set of tables, which is built from the log like a new view.
- A refresh's marks [have a salt](chosen-id-hides-a-post-from-a-refresh.md) since 0.9.3.
- **Content is compared by XXH3 with no secret.** Only events of one identity are compared, so no work grows, and an actor can at most have their own second content taken for a repeat. Erased events and exports keep only this hash, so it cannot be replaced for them.

## Test

`ChosenIdsTest`, whose two large cases run out of time on 18468e4a. Its `chosenPostsGetCellsOfTheirOwnAndEarlierOnesKeepTheirs` fails without the secret, and so does `OldIdentitiesTest.idsThatShareAPublicHashAndATimeStayApart`. `SecretHashTest` covers the hash of the tables in memory.
`ChosenIdsTest.chosenLikesGetCellsOfTheirOwn` shows what is left, and is expected to fail.
`faults/stores/one_follow_of_an_author_with_colliding_posts_stops_a_side.py` and `faults/stores/one_users_colliding_likes_stall_all_stores.py` pass.
