# Takedowns

Current. [The manual's page](../docs/moderation.md#takedowns) says what an app sees.

## The problem

A moderator could only delete, which is final and erases the evidence. A takedown must leave every feed, rating and total in one cut, in any order of arrival, and come back the same way.
I chose by reasoning, and built only the options in bold.

| option | against |
| --- | --- |
| Filter hidden posts in the gateway | Pages come out short, and ratings and totals need the change anyway |
| **Let the post directory settle it, as it settles deletes** | Stores hear that a post leaves or enters, so fan-out has no new rule. But the directory must answer as of any place in the log, for any number of hides and unhides |

## Any number of takedowns

Each of a post's events has a cell with all its siblings, so the directory's work grows with their square. Rivals are limited to 16, and only a stream's first delete is kept. Takedowns have no such bound: 10,000 toggles of one post would write 100 million records.

So only the first takedown is a sibling, and serves as a flag. The rest lie in a table of their own, in the order of the log, and only if they beat the earlier ones of their stream. The one that decides at a place is then one seek for each stream.
A range is given the deciders at its two ends. That is all that the derivation needs, so relays derive it with no further call. A post without takedowns pays nothing.

## Totals

The view `graph` keeps a byte of facts about each post, which runs add up by OR, since a delete is final. A takedown is not, so its bit adds up by XOR, and the log sends a flip when the two ends of a range differ.
The other way was a stamp for each post in the view, which would have changed the cell and needed a rebuild.

## Refreshes

A refresh's first page marks entries that its later pages will show. If one is hidden in between and comes back, the chain would never show it. For unfollows, the reader's counter tells a later page that this may have happened. A hide has no counter, and a mark does not say which post it stands for.

| option | against |
| --- | --- |
| Ask for a reload whenever a marked entry is gone | A delete would then cause 410, which changes the answers of apps that never hide anything |
| A count in one shard | A further call, which an old store would refuse during an upgrade |
| **A count of all hides in every shard with feeds** | A step with a hide writes one cell in each of them. A reload can be in vain, if a marked entry was deleted while some other post was hidden |

Only a refresh reads the count, and it comes with the feed's row.

The first version asked for needless reloads. A later page could not tell a cursor that had dropped marks from one whose gateway had a slightly later clock, and reloaded for both. That had been rare, since it took the reader's own unfollow, but now any hide would do.
It came out when the checker's excuse for a 410 was narrowed from any hide to one that could matter. A cursor now says whether it lists all its marks.

## Own writes

An unhide does not say where its post stands in a feed. So a read whose viewer has a takedown outside the cut waits for the next cut, as it does after very many writes. The viewer is the author and not the moderator, so hardly anyone waits.
