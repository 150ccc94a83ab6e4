# A busy feed's refreshes missed the posts that `abandon` showed

## Found by

An independent test of this release's fixes, by a model.

## How it showed

A chain that was owed a 410 from a partition did not get it when `abandon` made the mirrored posts visible. No release had this bug.

## Cause

The fix for refreshes across an `abandon` made the survivor count as behind, and every guard waited for that to end.

## Fix

Only the guard that is given for an abandoned side's posts waits for the refill. It has the value 1, so the format stays the same. A busy feed may now get a 410 every 150 s in the first five minutes after an `abandon`. Later, a lone survivor's chains went by the clock, so [its own outages counted](survivors-outage-counts-toward-a-refresh.md) toward their two minutes.

## Test

`RefreshAcrossRefillTest.aReloadThatWasOwedBeforeTheAbandonWaitsForNoRefill`, and the script `busy_chain_misses_the_posts_that_abandon_shows`.
