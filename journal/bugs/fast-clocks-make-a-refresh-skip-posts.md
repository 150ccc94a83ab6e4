Outdated: [one right clock is now enough](../refresh-clocks.md), and it may be the app's.

# Two fast clocks made a refresh skip posts

## Found by

A review of the stated limits, by a model. It was a known issue.

## How it showed

With the clocks of a gateway and of control's leader over 25 s fast, a late post never came in a refresh. Those two can share a machine.

## Cause

A `top`'s floor went by the earlier of just those two clocks.

## Fix

Each gateway also asks every control replica of both sides for its time, twice a second, and the second earliest of those limits the floor too. It keeps the answers through a partition.
Taking the earliest would let one very slow clock make refreshes repeat posts on both sides.

Posts are now skipped only if the gateway, control's leader and five of the six control nodes are fast, or two of a lone side's three. Time has no other witness: the times of posts may be a day ahead, or years old.

## Test

`RefreshTest.soMayAllClocksOfASide`. `soMayAllClocksButOneOfControls` shows what is left, and is expected to fail.
