# The first refresh of a feed that was empty skipped posts

## Found by

An independent test of the read path, by a model.

## How it showed

An unfollow between two pages of that refresh got no 410, and three recent posts were never shown after the user followed again.

## Cause

An empty page had no `top`, so the next refresh looked like an ordinary first page. Its `next` had neither the plan, the session nor the count of unfollows.

## Fix

An empty feed's first page has a `top` that covers nothing. It is a cursor of version 1, so every release reads it, and an app that keeps whatever `top` it gets needs no change. Giving a meaning to an empty `newer_than` would have helped only apps that were changed. An app must no longer take a missing `top` as the sign of an empty feed.

## Test

`RefreshTest.theFirstRefreshOfAFeedThatWasEmptyIsGuardedToo`, and the script `refresh_of_an_empty_feed_skips_posts`. The history checker now follows such chains too. `ReadLimitsTest`, `ReadsIT` and `ClientIT` asserted that an empty feed has no `top`, which was the cause, and now assert the new answer as exactly.
