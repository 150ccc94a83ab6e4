# Feed entries stand alone, and the post directory lives on the log

Current. This replaces [post-directory](post-directory.md). Since 0.12.0, most entries have [no tag](feeds-without-tags.md) where the gateways have hot sets.

## The problem

A four-byte entry was an index into a directory of every post, which every store node kept. Four faults came from that
one choice. A row node's heap grew with the whole cluster's posts, and ran out at 5.5M posts for 1 GB. A thousand small
machines held a tenth of what 74 did. Row files meant nothing on another node. And a cluster ended at two billion posts.

## What an entry holds

A page needs each entry's time, id and author, and its restaurant's counters. Ids are random 63-bit numbers, so they do not
compress. The sizes are on paper, for 245 entries from 39 authors in a row. Only the last was built.

| entry | bytes | the restaurant's counters | why not |
| --- | --- | --- | --- |
| time and author, with the id left to the gather | 5 to 8 | | entries of one millisecond cannot be ordered, and an import can make any number of those |
| time, id, author | 14.3 | a third round trip | 3.5 ms more on every page, and half as many calls again |
| the same | 14.3 | a copy of all restaurants on every node | state that does not shrink with more nodes, with positions and a digest of its own |
| with the restaurant's id | 22.3 | in the same gather | 45 GB of entries in each copy |
| **with a 3-byte tag of the restaurant** | 17.3 | in the same gather | |

The tag names a shard and one cell, which has the counters of the restaurants that share the tag. It is only a hint. The
post's body names the real restaurant, and a gateway that does not find it under the tag asks again by id. So a tag can never
make an answer wrong, a digest can ignore it, and a rival post with the same time needs no change in any feed. A cell keeps only
its eight lowest ids, so that chosen ids cannot make it large. Those eight are among the lowest in every run, so their sums
stay whole in any order of merging.

## Settling posts on the log

A range takes away what was shown at its start and brings what is shown at its end. That cannot be stamped on an event, since
the two data centers' cuts interleave the streams differently. But which events *share a post* is a fact of the log, and can
be. The directory lists those by stream and offset. They are a few in a hundred, so a replay reads that list in order and
looks no post up. Looking each one up would have been 46M random reads on the nodes that acknowledge writes.

The directory follows the log on a worker, never on the Raft loop. A reader that needs a newer place brings it up to date itself.

## A backfill in bounded memory

| option | why or why not |
| --- | --- |
| ranges that fit the heap, as before | each later range needs the earlier posts of nearly every author from the log: 400M look-ups for each copy |
| split the spool by author, and build each part in memory | every feed ends up in as many runs as there are parts, and all must be merged again |
| **one range, with external sorts** | follows, deliveries, counters and posts each pass through a sorter that spills. Each row is written once |

The sorted posts are a mapped scratch file, read at random, since each follower's feed takes a few posts from each of many
authors. If that file outgrows the page cache, the authors are taken a part at a time, which is the second option as a fallback.
A replay that does not start from nothing, such as a restart's, asks the log for its followees' posts, as a live step does.

## What the directory was better at

- **Bytes.** 4 for an entry, against 17. A live entry is alone in its chunk, and takes 29 until a merge.
- **A live step had one round trip.** It now has a second whenever its range has a follow.
- **The log did less.** It now keeps three more tables, and answers for every follow's earlier posts. In a bulk load of the standard history that
  was about a fifth of a log node's samples.

## Not built

A compact index of followers for the whole node would look each post up once, where each shard now looks it up for itself. Fewer
shards on a node give most of that, and a backfill's memory no longer needs small shards.
