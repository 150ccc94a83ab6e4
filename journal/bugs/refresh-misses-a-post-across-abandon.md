# A chain of refreshes missed the posts that a refill brought back

## Found by

An independent test of the two data centers' procedures, by a model.

## How it showed

A post was stranded on a side that was then abandoned. After the refill it was in the feed, and no refresh showed it or got 410.

## Cause

A side that had abandoned the other counted as complete, so its refresh clock ran on, and each `top` passed over the time of the stranded posts.

## Fix

That time now counts as time behind, which control remembers through restarts. A side may stay alone for good, and every first page would then mark up to 1,000 entries. So after five minutes a `top` goes by the clock, and has the guard that gives 410 once the refill has ended. No format changes. The cost is one reload for each chain after a late refill, whether or not its feed had a stranded post. In an upgrade of such a lone side, a gateway of 0.9.0 gives that 410 at once.

## Test

`RefreshAcrossRefillTest.aStrandedPostIsShownOrTheChainReloads`, and the script `refresh_misses_a_post_across_abandon`.
