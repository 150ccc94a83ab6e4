# With no majority, a pause of the list node let the wrong copies serve

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

Two row copies differed from the third and the list copy, so reads got 503. Three seconds into a pause of the list node, the two wrong copies served, and the right one was freed.

## Cause

The majority was counted among the copies that were present.

## Fix

A disputed copy keeps its vote while it is away. So does an absent list copy when row copies that served differ from each other, or the same pause just before the first comparison would have had the same effect.
The shard is `blocked` meanwhile, and its `detail` names whom it waits for.

It costs availability: with a list node down and two row copies against one, that shard answers no reads until the list node is back or the odd copy is rebuilt.

## Test

`MismatchTest.aTieIsNotWonByTheAbsenceOfACopy` and `twoRowCopiesDoNotOutvoteTheThirdWhileTheListCopyIsAway`. On 199fe28 the wrong copies are read. `faults/verification/no_majority_ends_in_the_wrong_copies_serving.py` passes.
