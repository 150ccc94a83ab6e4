# A long build that was not paced looked hung

## Found by

A model, by reading the [fix for builds that hang](waits-of-the-move.md).

## How it showed

In a test of a store node, the count of steps stood still through a whole replay. Control takes a minute of that for a copy that stands still, and names its disk in `detail`.

## Cause

Only the throttle counted steps. The rebuild of a list copy that serves, and a replay's later rounds, run without it.

## Fix

Every replay counts its steps. Live steps still do not, since they would hide a replay that hangs beside them.

## Test

`AdvancerTest.aReplayThatIsNotPacedShowsThatItWorksAndALiveStepDoesNot`.
