# Reads behind a long run of blocked users always got 503

## Found by

A limit that [mutes and blocks](../mutes-and-blocks.md) left. An independent test of release 0.11.0, by a model, then showed it with many readers.

## How it showed

A restaurant's page, or a list of comments, likers, followers or mutes, never answered a viewer who had blocked enough of its users in a row. One blocked user's posts were enough.
With 100 readers behind 60,000 blocked users, 7 of 2,650 calls succeeded.

## Cause

The gateway made two calls for every 2,048 entries, and every try began at the top again. A try has 2 s, and only 1 s at one cut while cuts go on. Many readers took turns, so none of them came to its end.

## Fix

A gateway [remembers the runs that it has passed](../blocked-runs.md), and the stores leave them out for later reads at any cut, after two checks. Stretches now grow to 8,192 entries.

## Cost

Each loop for reads keeps up to 8,192 runs, which is about 2 MB. A copy takes 8 KiB once a block has ended in it. Four messages have a new last field, which an older node ignores, so such reads get no help until their stores are upgraded.

## Test

`BlockedRunsTest`, `CommentScenariosTest.aViewerWhoHasBlockedEveryWriterOfALongListCanReadIt`, and the script `readers_behind_blocked_users_get_503`.
In that script, on four busy cores, all 1,045 calls of 100 readers got 503 without the fix. With it, 1,871 succeeded and 35 got 503.
