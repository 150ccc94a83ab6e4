# An import that turned to authors with many followers stalled both sides (partly fixed)

## Found by

A limit that [the flow control](../flow-control.md) left, listed as K20. A model then wrote its script.

## How it showed

On four cores, an import had 1.5 million posts by authors without followers, and then 200,000 by authors with 200 each. At the turn both sides' stores fell over 4 s behind.
In two runs another user's post showed abroad after 4.2 and 3.2 s, and in the second their reads failed.

## Cause

Control prices all posts alike, and had learned the price on the cheap ones. Lag shows a higher cost only after the events are acknowledged. By then some 70,000 were saved, which made 14 million entries.

## Fix

Before a bulk write goes to the log, the gateway reads the counters of about 32 of its users (`FanOutSampler`). A post then counts once more for every 32 followers of its author, and a follow for every 32 posts that it brings, up to 256 of either.
If the stores do not answer in half a second, the last weights stand.

| not taken | why |
| --- | --- |
| bound the saved and unapplied events, at their cautious price | it would hold every import to some 30,000 posts a second |
| have a late step write references | they last, and save nothing if each author has one post in the step |

## Cost, and what remains

A bulk write takes one more round trip, to the stores. Imports for users with followers start more slowly, and in a partition, where no price is learned, they stay slower by their weight.
Follows from the import's last second are not in the counters yet. 
**Still open:** the script passed once, with 2.8 s and no stall at the turn, and then failed with 5.7 s. No call failed in either run. The machine was busy, and that delay was not diagnosed. Its control has not been run.

## Test

`WriteFlowTest.postsForManyFollowersAndFollowsOfManyPostsGoSlowerFromTheStart`, and `faults/import_that_turns_dear_delays_others.py`.
