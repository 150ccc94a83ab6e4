# Comments

Apps kept comments in a second database. [The manual](../docs/comments.md) describes what was built. The difficulty is that a delete names the comment and not its post, so something must find the list that loses an entry.

## The choices

None of the rejected options was built, so they have no numbers.

| question | chosen | rejected |
| --- | --- | --- |
| Who finds a deleted comment's post? | The log's post directory. It already settles twins, rivals and deletes, and erasure and `close` go by it | A store, which would need a look-up on another node |
| Where is the text? | In `posts`, under the comment's identity. Edits, erasure, the hot set and large answers then need no new rule. A list takes two rounds of calls | In the list. Every edit would need a look-up in the directory, and rewrite a chunk |
| Main tables or an optional view? | Main tables. No older cluster has a comment, so empty tables are right for its past | A view, which needs a replay and a command |
| Where in the directory? | In the author's row, behind all posts | Among the posts, where each new follower's walk would pass them |

The two new tables are digested into the buckets of `posts`. A digest thus keeps its length, and old and new nodes can be compared during an upgrade. The price is that a mismatch in comments is reported as one in `posts`.
A slice without comments has the same bytes as before, and a step without any makes no sorter.

A row's key is one number and a post has two, so two authors' posts can share a row. A count names the author exactly. An entry has only a 24-bit tag of the author, so the gateway also checks the post that each comment names.
If two posts share shard, row and tag, a page can be short, but it never shows the other post's comment. Rival comments with one identity and time, on two posts that share a row, can leave the loser's tag on the entry, which hides the winner. Both take ids that were chosen to collide.

## What went wrong

The first sweep failed on all 16 seeds, with copies that differed. The step sorted records of six fields, and `Records` moves only five, so comments swapped authors. Nothing had stated that limit.
`Records` now refuses wider records, and the sign shares a field with the post's author.

## What was shown

`CommentScenariosTest` covers own writes, rivals across a partition, 3,000 comments through a move and a rebuild, a shared row and a purge. Seeds with a 5 in the place of the millions send comments among random faults. Older seeds keep their traffic.

Not measured: a post with a million comments, the times of the new calls, and what comments cost the shape `social`.
