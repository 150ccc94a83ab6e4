# A full list store refuses writes, also in a move

Fixed in 0.10.0 by [the overflow](../list-overflow.md), which shows the argument below to be wrong.

## Found by

The known issues of 0.4.0. The specification says that the move never refuses a write.

## How it showed

Once live data fills a list node's room, all writes but deletes and unfollows get 503 in both data centers, until one of its shards has cut over.

## Cause

No design can avoid the end itself. A store in memory that has no byte left for an event can do one of three things: refuse the event, take it into the log and stop showing new events, or drop data.
The second turns every read into a 503 after 3 s, and the third gives wrong answers. Writing to disk is what the move does, and it takes as long as the backfill.
A partition brings the end closer. Each side must later take what the other has saved, and cannot know how much that is, so it keeps half of the room.

What a design can choose is how late it refuses. In the simulation, with a budget of 5.59 MB and reviews of 4 KB:

| at the first refusal | |
| --- | --- |
| pages in use | 89% of the budget. The rest is the reserve: 12.5%, or 7.6% on a machine of 16 GiB |
| the texts alone | 78% of the budget |
| further posts that were taken after two of four shards had moved, with no `finish` | 105% as many again. The node gave up both list copies for them |

So a move gives memory back at each cutover, and `finish` is not needed for that.

The reserve cannot go to live data. In [the import of deletes](deletes-stall-a-full-list-store.md) at 100%, free pages fell to an eighth of it, and a move needs it for the garbage that its verification pins.

## Fix

Two things counted as live data and were not, so writes were refused early: [the first texts of edited posts](edited-post-keeps-its-old-text.md), and [unfollowed entries](unfollow-frees-nothing-in-a-full-list-store.md). Both are fixed. The refusal stays.

It was checked again for 0.9.2. The script's refusal came at a fullness of 101%. The one early refusal that was still known, [by a replaced node with a view](replaced-list-node-leaves-no-room-for-its-view.md), is fixed.

Turning stored entries into references would put it off for a store that is mostly feeds. That was not tried: it slows those pages for good, and texts and counters would still fill the node.

The known issues also named an overfilled node with an empty `detail`. That did not repeat, on 0.5.0 or now: every shard of such a node says why its reads fail.

## Test

`FullListTest` holds the first refusal to these figures, and checks the `detail`. `faults/move/full_list_store_refuses_writes_in_a_move.py` shows what remains, and is expected to fail.
