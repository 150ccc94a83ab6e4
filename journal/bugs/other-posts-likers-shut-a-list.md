Outdated: views now have [a secret key](../keyed-views.md), so chosen ids share no row.

# One user's likes shut the list of another post's likers

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A user liked 400,000 made-up posts whose likers share a row with a real post. The list of that post's one liker got 503.

## Cause

The read walked the other posts' entries a page at a time, and searched the row afresh for each page. Nothing remembered the outcome, since the entries were not void.

## Fix

One pass now skips other owners' entries as it does void ones. They count against the read's budget, so a long read leaves the common queue, and its outcome is remembered until the row changes.

The first read after a change still passes all of those entries, so tens of millions of such likes would make it too slow again. Only a row key that holds both ids would end that, and the engine's keys have one.

## Test

`ChosenIdsTest.otherPostsLikersArePassedOnceAndNeverShown`, and `faults/stores/one_users_likes_shut_another_posts_likers.py`. `ChosenIdsTest.otherPostsLikersCostAFirstReadNothing` shows what is left, and is expected to fail.
