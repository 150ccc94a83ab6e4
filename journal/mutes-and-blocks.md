# Mutes and blocks

Current. [The manual's page](../docs/moderation.md#mutes-and-blocks) says what an app sees.

## The problem

An app store will not list a feed without blocking. A trial of 0.9.3 as a restaurant app's backend had to unfollow both ways and filter every page itself.
Commit 3336e072 had mutes and blocks, but only for home feeds: a blocked user's review and like still reached the blocker through the restaurant's feed and the list of likers.

Two conditions make this hard. Pages must stay full. And a viewer with no blocks must pay no further message for a page, although a restaurant's row lies in another shard than the viewer's blocks.
I chose by reasoning and arithmetic, and built only the options in bold.

## Home feeds

| option | against |
| --- | --- |
| Filter in the gateway | Every page needs the reader's list, and may come out short |
| Filter in the store, while it reads the row | It changes no fan-out. But a muted author's posts still fill the row, and every page passes them: 200,000 posts are 50 times a read's budget |
| **Keep the three switches in the pair's cell of `follows`** | An author's row also has a cell for each user who has muted them, or is in a block with them, without following |

Fan-out already turns a pair that stops delivering into a reset marker, and one that starts into earlier posts, so it needed no new rule. A pair without such events has the bytes that it had.
The row store's cache keeps 32 bits of each pair. A pair with a mute or block has the last possible time there, so any event that meets it reads the whole cell, and a post usually does not.

## How another feed knows that its viewer has no blocks

| option | against |
| --- | --- |
| Always ask the viewer's shard, beside the row | One more message for every page with a viewer |
| Ask the log, with the viewer's own writes | A partition knows whom its actors have blocked, but not who has blocked them |
| A flag in the viewer's counters | The hot set holds only authors, so most pages would need a gather again |
| A filter in each gateway, kept by the cuts | It needs its own start and its own proof of being exact, and large clusters have no hot sets |
| Every pair in every shard | No further call for anyone. But 100,000 blocks take 2 x 64 x 30 bytes each in 64 shards, which is 384 MB in each copy |
| **A 28-bit mark of each such user in every shard** | A block sends 8 bytes to each shard with feeds, and a user takes 2 bytes there. With a million such users, one other viewer in 270 pays the call in vain |

The filter only grows, which makes it a function of the set of events, and lets a row stay valid through later cuts unless one of them adds the viewer's mark.
It has at most 16,384 cells, since a cell costs the list store far more than its two bytes for each user. The hash is public. Someone who chooses ids can give a victim one more call for a page, or fill one cell to its 32 KiB, and no more.

A range without mutes or blocks has the very bytes that it had, because their section follows the others only where it is needed.

## Full pages

The gateway asks the viewer's shard which of a stretch's users are blocked, and reads on if too few are left. Stretches grow fourfold, up to 2,048.
A second table has the pairs by reader for this. In `follows` they lie by author, so 50 authors would be 50 blocks of the disk.

The first design kept the read's admission slot throughout. A few hundred reads past 100,000 blocked users would then have held all slots. From its third stretch on, a read gives its slot up and takes turns with its like.

## Refreshes

A refresh notices an unfollow between two pages by the reader's counter. Mutes have no counter, and a block may come from the other user. So the reader's shard counts them, and a refresh adds that count to its guard.

## The upgrade

An old store refuses an unknown call as not ready, which would count against it. A gateway that skipped the call until it knew the cluster version could show a blocked post, since another gateway may hear of the version a second sooner.
So until then it asks for one entry of the viewer's home feed. Any release answers that, and only a new one can say that the viewer has restrictions.

A gateway that has just started on an empty disk knows no version. It first answered 501, which apps take as final, in a cluster that was not in any upgrade. A random run with a joining data center found that, and it now answers 503 until control has spoken.

Digests have a fixed number of buckets for each table, and old and new nodes compare them. The new tables therefore add to the buckets of `follows`.

## Room for more types

An erased short text packs its event's type into four bits, which looked like a limit of 16 types. Only types with a text are ever packed, so those bits are now a code from a table, with the same values as before and twelve free ones.
The plain byte has room for 128 types, and the stream's filter for 64.

## Measured

[The costs of other calls](../docs/call-costs.md#streams-blocks-comments-and-takedowns) has the current figures. In the first run, with 10,000 blocks on the row store, a restaurant's page took 4.1 ms with no viewer, 4.1 for a viewer with no blocks, and 6.9 for one with blocks, which is one more round trip.
Passing all 10,000 took 67 ms. By that rate 100,000 would take 0.5 to 0.7 s of a read's two seconds, and a later run took 0.51 s.

## What went wrong

Another change had added a second loop over a digest's tables. Git merged the two without a conflict, and a list node then crashed on its first digest after a mute. `bench calls` met it, as did the random seeds.
Both loops now take their tables and buckets from one place. The seeds should have run again after that last merge.

## What is weak

- Verification does not cover the filter. It is the same in every shard, so the sums of two stores with different numbers of shards would differ. Checksums guard its files, and the simulation its logic.
- Blocks that were ended long ago still cost their users the call.
- A page behind millions of blocked entries in a row got 503, until gateways [remembered such runs](blocked-runs.md).
