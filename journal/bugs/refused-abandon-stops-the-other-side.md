# A refused `abandon` stopped the other side

## Found by

An independent test of the [fix for hidden mirrored events](abandon-hides-mirrored-events.md), by a model. No release had this bug.

## How it showed

The west's control was down, and its writes paused once while `abandon` ran. The command was refused in the end. When control returned, the west stopped with "its disks have gone back in time".

## Cause

The first form of that fix put the mirrored events into a cut before it recorded the abandonment. If the record never followed, the east's cuts held events that no cut of the west did, which is the sign of lost disks.

## Fix

The record comes first, and only the news of it waits for the cut. A refusal changes nothing. The mirror must have been still for 10 s, as the other side's control must, so a new leader of control takes that long to agree.

## Test

`AbandonedSideTest.aCommandThatIsNotCarriedOutLeavesTheOtherSideSound` and `faults/refill/failed_abandon_stops_the_returning_side.py`.
