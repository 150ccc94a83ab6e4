# An import that turned to authors with many followers stalled both sides (partly fixed)

The standstills that this entry leaves open were [explained and fixed later](cuts-wait-for-starved-flushes.md).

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

## The second fix

The script still failed, with 4.9 and 5.6 s. A trace of both sides' lag showed two causes.

- A weight is only an estimate. The dear posts weighed 7 times as much as the cheap ones, and cost 11 to 20 times as much. Gateways now report their weights.
  When one is over twice the highest of late, control makes that kind's price four times as high, up to its assumed one, and lowers it slowly.
- A price went on rising while a backlog drained, and control took its peak for the limit. It fell slowly to half of that, and then at full speed through the true cost, so the overshoot came back every 10 s.
  The limit is now the price at which the stores began to fall behind.

The highest lag from the turn on fell from 3.5 s to 1.3 and 1.6 s. The import took 115 and 108 s, where it took 106 and 102.

**Still open:** the first of those two runs failed all the same, with 6.7 s. Long before the turn, the west's row nodes stood still for over 4 s with little to apply. The second run had its data in memory, and passed with 2.3 s.
Other clusters shared the disk, which may be the cause, but one run does not show that. The script's control has not been run.

It failed once more while 0.12.0 was made, on a busy machine: a post showed after 4.9 s, and one call failed. The same build then ran beside 0.11.0 for a comparison, and both passed, with 1.7 and 2.0 s. That does not explain the failure.

## Test

`WriteFlowTest.postsForManyFollowersAndFollowsOfManyPostsGoSlowerFromTheStart`, `FlowControlTest.anImportThatTurnsFourTimesDearerThanItsWeightSaysKeepsBothSidesFresh`, and `faults/overload/import_that_turns_dear_delays_others.py`.
