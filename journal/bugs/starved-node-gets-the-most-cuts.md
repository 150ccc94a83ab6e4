# In a catch-up, a starved node got the most cuts (partly fixed)

## Found by

A case of `SlowCatchUpTest`, by a model. Its list node runs for 3.5 ms in every 700.

## How it showed

With writes at home, the node fell over 3 s behind, was passed over, and its reads timed out.

## Cause

Stores that trail get fewer and larger cuts. That went by the lag of the nodes that had reported in the last 600 ms. So this node counted as having no lag, and got a cut for every write.

## Fix

In a catch-up, the gap between cuts also goes by a node that works without reporting. Once the backlog waits for it, the gap is its whole lag, up to 1 s. New events can show that much later meanwhile.

| gap | failed reads, with seed 1 |
| --- | --- |
| half the lag, up to 400 ms | 7 |
| 1,400 ms from a lag of 650 on | 4 |
| the whole lag at all times, up to 1 s; not kept, since it would delay every busy cluster's events | 0 |
| the fix | 2 |

## What is left

With ten seeds, 0 to 6 reads still fail. The node needs one or two of its turns for each cut, and must apply every cut that was made before its lag showed. Four turns are nearly the 3 s.
A whole fix would let it skip to the newest cut. But a skipped cut may become the visible one, so control would have to know which cuts each copy holds.

## Test

`FlowControlTest.aCatchUpGivesFewerCutsToANodeThatIsTooStarvedToReport`. `SlowCatchUpTest.norOnANodeThatCannotFollowItsOwnSide` is still expected to fail.
