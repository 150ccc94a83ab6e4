# Closing an account

Current, and **not in the product**. Commit 42de4b17 has a version that gives the right answers, with its tests and manual. It was kept out of 0.12.0 because a close is one step of unbounded size, which [harms other users](#why-it-was-kept-out).
Until that is solved, an app closes an account by sending a `delete` for each of its posts and comments, and an `unfollow` for each follow.

## The problem

One small event must end all of an account's posts, comments and follows in one cut, in any order of arrival, and erase its texts. No list may name the account any more, and the totals of other users must fall.

Commit 3336e072 had a first version. It ended only the follows *by* the account, left the account in the lists of likers and in others' `/following`, and kept the text of an edit whose post never arrived.
For the second version I chose by reasoning, and built the options in bold. Only the two ways of telling the feeds were both built.

## Posts and comments

| option | against |
| --- | --- |
| The log saves a delete for each post | It raises counters, and shows a half-closed account meanwhile |
| Reads leave out closed authors | Every page pays, and ratings must still be lowered restaurant by restaurant |
| The post directory stores a delete record for each post | Erasure and derivation need no new rule. But 200,000 posts rewrite 600,000 cells before that partition can derive anything |
| **The directory stores the close alone, and the derivation lists the posts** | One event's changes must fit one step and one answer, so an account's size needs a limit |

It is not enough to mark the events that follow a close in the log. A cut takes a position in each stream, so a mirrored post can lie before the close in the log and still enter a later cut.
So the derivation asks about the author of every post. A Bloom filter of 1 MiB in each log replica answers that, and is not even allocated before the first close. A relay gets the answers with its events.

Copies derive the log in different ranges, and must still store the same bytes. So a close gives a delete to exactly those ids that the directory can list: posts, comments and edits. An id that only a hide has named gets none, also if the hide comes after the close.
That delete has the time 0, so a real one wins, and the close can pass the posts that are deleted already.

## Follows, likes, mutes and blocks

Closes are rare, so **every shard gets the id of every closed account.** A store then leaves those out of any list, a `follows` and a home feed with no further call. The stored follows stay as they are.
The price is a look-up in a table that is mostly empty for each feed's row, and that a closed user's home feed still grows, although nobody can read it.

The totals are harder. The view `graph` keeps a user's followers and followed users in that user's shard. So only the closed account's shard knows whose totals must fall, and stores do not talk to each other.

| option | against |
| --- | --- |
| A directory of follows in the log, as in 3336e072 | A partition knows only the follows by its own actors, so the follows *of* the account stay |
| Give the view a reverse index | It doubles the view's states, and every existing view must be built again before the first close |
| **Keep the corrections in the closed account's shard, and add those of all shards at a read** | A read of totals asks every node, and the digest must hash such cells linearly, so that stores with different shards agree |

The first round of a read says whether any account is closed, so a cluster without closes has no second round. That also keeps the new call from nodes of 0.11.0 during an upgrade.

## Own writes

A read whose viewer has a close outside the cut waits for the next cut. The other case is a viewer who was closed earlier and posts again, since the gateway would lay that post over the cut.
The log cannot say whether the *cut* holds the close. So a feed's row says it, and other reads ask for an empty row beside their gather, if the viewer has a new post.

## Measured

A local cluster with both views, 9 GiB of heap for all 18 nodes, and one processor's worth of threads in each log node. The account had 200,000 reviews of 2,000 restaurants, and 2,000 followers. Two bystanders read every 20 ms, and a third looked for its own posts in the other data center. Each row is one run, on a busy host.

| how the feeds of users are told | cores for the whole cluster | failed reads of others | their posts shown abroad, worst in s |
| --- | --- | --- | --- |
| a removal for each post | 4 | 113 on the list store, 90 on the row store, and 109 in a second run | 8.6, 9.5 and 11.1 |
| **one header that resets the author** | 8 | 1 on the list store, and the closing user's own read failed | 1.9 |
| **the same, with a quicker walk of the directory** | 8 | 0 on the list store, and 0 for a second such account | 2.0 and 1.5 |

I had expected removals to be good enough, since followers get references past 256 entries. But that is still 256 removals for each follower, and every store node had to sort 200,000 headers. In a separate check with that design, a process that was both gateway and list node ran out of its 440 MiB of heap once in two runs.
The cores differ between the rows, so the table does not show the header's gain by itself. By the formats, it cuts the changes from about 90 to 62 bytes a post.

In the second close of the last row, the log derived the main tables in 133 ms and the view in 133 more. The list node built the author's shard in 272 ms and its view in 287. The first close took about twice as long, since none of that code was compiled yet.

## Why it was kept out

**A close is one step, and all later events wait for it.** The same separate check ran the final version on four cores, under its own load. Closing an account with 200,000 posts failed 80 of 696 calls of other users in the east, and 135 of 742 in the west. No node died.
With the first design and the same cores, accounts of 5,000 and 20,000 posts failed no call, and one of 50,000 failed one.

**No limit at the gateway bounds that step.** The gateway asked the log for the account's size, refused the close of one with over 250,000 posts, and paced the others by their sizes. But it sees only its own side. The other data center can take any number of that account's posts during a partition, and must then apply the close in one step.
Past about a million posts, its changes do not fit the 64 MiB of one answer between nodes. By the code, no later event would then become visible, and a restart would meet the same event again. That case was reckoned and not run.

I knew of the second flaw when I chose the design, and took it for rare enough. That was wrong: an event that is saved can never be refused again, so every valid one must be cheap to apply.

## What to try next

The parts about follows, lists, totals, own writes and erasure can stay. The work for each post must be split, and a place in the log is the only thing by which copies can agree on how far it has come.

| option | against |
| --- | --- |
| The close itself only enters the set of closed accounts and resets the author in users' feeds. Further internal events, which raise no counter and are paced, then delete a few thousand posts each | Restaurants' feeds, ratings, numbers of comments and single posts would trail by seconds, so a close would not be one snapshot. Each side's log must also write those events for the posts that only it has |
| The same, and reads leave out closed authors meanwhile | Pages and hot sets pay for that, and ratings still trail |
| One event's changes travel and are applied in parts, all within one cut | It bounds memory, but not the time for which later events wait |

The first looks best, if the promise of one snapshot may be given up for a close. A large account's list of followers needs the same treatment, since the view `graph` reads it in one step too.

## What was checked

The model of the history checker, the simulation and the property tests of the derivation all know the event in that commit. Five scenarios passed, which cover a partition, a move, a rollback, a purge and a restart of the log, and so did 12 random seeds with the optional views.
On real processes, two runs with 27 small closes among partitions, moves, purges, exports and imports gave no wrong answer, and a purge left no text of two accounts with 200,000 posts each. All of these runs on processes had the first way of telling the feeds.

`SeedsTest`, the system tests, an upgrade and the new rows of `bench calls` were not run. With 200,000 posts on four cores, `erasures/{user}` got 503, since its count took the log over two seconds.

The work also found [a bug in the reading of posts that were hidden and unhidden](bugs/a-cursor-makes-a-sound-copy-look-damaged.md).
