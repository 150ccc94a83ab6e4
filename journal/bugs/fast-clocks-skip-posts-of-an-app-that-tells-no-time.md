# Fast clocks made a refresh skip posts if the app told no time

## Found by

The test that was written for the header `Feedshift-Time`, which was then marked as expected to fail.

## How it showed

With every clock of the cluster ten minutes fast, a chain of refreshes without that header never showed four posts that had arrived up to 90 s late.

## Cause

A `top` takes all posts for seen that are over 150 s old by the earliest known clock, and no known clock was right.

## Fix

The times of live writes count as the app's clock. With too few writers, the feed's newest post does. A post that is dated ahead still defeats the second. See [refreshes and wrong clocks](../refresh-clocks.md#when-the-app-tells-no-time).

## Cost

Two stores for each write. At a gateway with few writers, an app without the header gets longer tops.

## Test

`RefreshTest.soMayEveryClockIfTheAppTellsNone` and the two tests after it.
