# Closing an account

Current, and **not built**. This records what a `close` event must do, and which designs can do it, so that the work can start from here. Nothing below was measured.

## The problem

One small event must end all of an account's posts, comments and follows in one cut, in any order of arrival, and erase its texts. No list may name the account any more, and the totals of other users must fall.
Until then, an app closes an account by sending a `delete` for each of its posts and comments, and an `unfollow` for each follow.

Commit 3336e072 has a first version. It ends only the follows *by* the account, leaves the account in the lists of likers and in others' `/following`, and keeps the text of an edit whose post never arrived.

## Posts and comments

| option | against |
| --- | --- |
| The log saves a delete for each post | It raises counters, and shows a half-closed account meanwhile |
| Reads leave out closed authors | Every page pays, and ratings must still be lowered restaurant by restaurant |
| The post directory stores a delete record for each post | Erasure and derivation need no new rule. But 200,000 posts rewrite 600,000 cells before that partition can derive anything |
| The directory stores the close alone, and the derivation lists the posts, as in 3336e072 | The likely choice. One event's changes must fit one answer, so very large accounts need a limit or changes that travel in parts |

It is not enough to mark the events that follow a close in the log. A cut takes a position in each stream, so a mirrored post can lie before the close in the log and still enter a later cut. The derivation must ask about each post's author, and a relay needs that answer with its events.

## Follows in the totals

The view `graph` keeps a user's followers and followed users in that user's shard. So only the closed account's shard knows whose totals must fall, and stores do not talk to each other.

| option | against |
| --- | --- |
| A directory of follows in the log, as in 3336e072 | A partition knows only the follows by its own actors, so the follows *of* the account stay |
| Tell every shard of each close, and give the view a reverse index | It doubles the view's states, and every existing view must be built again before the first close |
| Keep the corrections in the closed account's shard, and add those of all shards at a read | No rebuild and no broadcast. But a read of totals asks every node, and the digest must hash such cells linearly, so that stores with different shards agree |

The last looks best. Lists can pass closed accounts as they pass blocked users, at the price of one more round of calls.
