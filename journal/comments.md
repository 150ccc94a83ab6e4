# Comments

Current. [The manual's page](../docs/comments.md) says what an app sees.

## The problem

Apps kept comments in a second database, so a page's numbers of comments came from another snapshot than the page. The difficulty is that a delete names the comment and not its post, so something must find the list that loses an entry.
Commit 3336e072 had comments without replies, blocks or a guard against restored disks. This design keeps its outline. I chose by reasoning, and built only the options in the middle column.

| question | chosen | rejected |
| --- | --- | --- |
| Who finds a deleted comment's post? | The log's post directory, which already settles twins, rivals and deletes | A store, which would need a look-up on another node |
| Where is the text? | In `posts`, under the comment's identity. Edits, likes, takedowns, erasure, the hot set and large answers then need no new rule, and a reply is no special case. A list takes two rounds of calls | In the list. Every edit would need a look-up in the directory, and rewrite a chunk |
| Main tables or an optional view? | Main tables. No older cluster has a comment, so empty tables are right for its past | A view, which needs a replay and a command |
| Where in the directory? | By id, and beside the edits, where erasure counts texts | By time among the posts, where each new follower's walk would pass them |
| Where in a slice? | In a preface that only ranges with comments have | A seventh section, which would change every slice and which older nodes could not read |

## A row for a post

A row's key is one number, and a post's identity is two. The numbers of comments are cells, which have both. A list needs a hash.

| option | against |
| --- | --- |
| A quick public hash, as in 3336e072 | A user can compute a post id that shares a victim's row, and fill that row with comments |
| A keyed hash, as the optional views have | The main tables have no secret. One would have to reach every builder, relay and gateway before the first comment, and outlast a refill |
| **63 bits of SHA-256** | Two posts can share a row by chance: among 100 million commented posts in eight shards, the chance of any such pair is about 1 in 15,000. Hitting a chosen post takes 2^63 tries, and hitting any one of a million known posts 2^43 |

If two posts do share a row, the gateway drops the other post's comments, since each comment's state names its post. A page can then be short, but it is never wrong, and the numbers stay exact.

## Short comments

An erased event must keep its length, and needs 12 bytes for its hash and checksum. A short edit gains them by packing its three ids. A comment has four, so it takes no code in `PackedHead`, and the log pads it as it pads a post with long ids. That costs at most 9 bytes.

## Measured

[The costs of other calls](../docs/call-costs.md#streams-blocks-comments-and-takedowns) has single calls. A list of 50 took 3 to 8 ms, with 100,000 comments on the post and with a million.

One run asked whether such a post harms anyone else. All 18 nodes of a local cluster and a Python client shared four cores, so the times are those of a saturated machine, and only the failures count.
A bystander read another feed every 10 ms, and wrote posts, which it then looked for in the other data center. None of its 12,000 reads failed.

| meanwhile | its page, p99 in ms | its post shown abroad, worst in s | the heavy caller |
| --- | --- | --- | --- |
| nothing, on nodes that had just started | 226 | 0.6 | |
| a million comments are loaded on one post | 93 | 2.4 | took 62 s |
| eight callers read that list, on the list and the row store | 28, 34 | 0.3 | no failure |
| one user blocks all but one of the 100,000 writers | 35 | 1.6 | took 13 s |
| eight callers read the list as that user, on both stores | 29, 27 | 0.4 | all 48 reads got 503, since each must pass 200,000 comments, and they take turns |
| the newest 100,000 comments are hidden, unhidden and deleted | 38, 45, 55 | 2.0 | took 16 to 19 s each |
| eight callers read the list behind those, on both stores | 62, 43 | 0.4 | no failure, and 166 ms at worst |
| 100 readers of the stream ask for 10,000 events and never take them | 42 | 0.3 | another reader got ten pages, in 1.2 s at worst |

After a move, a walk of the whole list gave the 900,000 right comments in order.

## What is weak

- A mismatch in the comments' tables is reported as one in `posts`, whose buckets they share, so that old and new nodes can compare digests during an upgrade.
- The numbers of comments are not in the hot set.
