# A flood of costly live posts failed others' reads (partly fixed)

## Found by

A reading of [the rule for standstills](store-that-stands-still-refuses-all-writes.md), and then a script, by a model.

## How it showed

On four cores, 60 callers sent the east batches of posts by authors with 200 followers each. Both sides' stores trailed by 2 to 3.7 s again and again, and a read of another user failed on each side.

## Cause

Only bulk writes were weighed by their fan-out. So the sized peak let 5,000 live posts a second through, and the least window 10,000, whatever they cost. These stores applied 2,500 a second.

The suspicion was that a step of over 4 s passes for a standstill, whose lag is excused while writes go on at the peak. No step took that long here. By reading it can, and the steps then grow for as long as the peak is more than the stores apply.

## Fix

`LiveWeights` samples the followers and posts of one live batch after every 500 posts and follows. While their mean is above 56, live events of that kind count for more, by up to four times, toward the window and the peak.
The standard workload has 44.5 followers, so it keeps its weights.

The callers saved 70,400 posts in 40 s, where they had saved 100,500. Other users' posts on the same gateway count for more too while a flood lasts.

With only that, the script passed once and failed once. The west trailed by 4.7 s in the flood's first six seconds, since the callers' first 6,000 posts were saved before the first sample was back.
Now heavy callers wait for a sample once half a second of the peak has passed it, and the window is charged afterwards for the posts that the sample shows to be dearer.
A sample ends within half a second, so traffic up to the peak never waits, even if the stores do not answer. Counting unsampled posts as costly was not taken, since it would slow that traffic then.

## What is left

Mirrored posts are still weighed by their number. In two runs of `many_live_writers_outlast_a_partitions_catch_up`, the east trailed by over 4 s after it had admitted some 400 posts of the west, whose authors had gained 9,500 followers each.
That script does not read in the east.

## Test

`postsForManyFollowersCountTowardThePeakByTheirCost` and `aBurstOfCostlyLivePostsGivesTheStoresLessThanTwoSecondsOfWork` in `WriteFlowTest` each fail without their part of the fix. The script is `faults/overload/costly_live_posts_fail_reads.py`.
`FlowControlTest.aBacklogOfFewCostlyPostsKeepsASideAsFreshAsTheSameWorkInCheapOnes` showed what was left, until [a backlog got a slow start](../backlogs.md) in 0.12.0. In its model of the stores, 400 posts of 10 ms each had put the east 4 s behind, while the same work in 100,000 cheap posts keeps it within 2 s.
