# A refill hung on a bad sector of the survivor's leader

## Found by

An independent test of the log, the mirror and refills in release 0.4.0, by a model.

## How it showed

`refill` ran for as long as the sector was unreadable, and named no cause.

## Cause

`CopyBack` pulled only from the replica that had sealed.

## Fix

It goes on to the next replica after a refusal. It also no longer passes a copy that is longer than the survivor's stream, whose checksum it could not compare.

## Test

`PutBackTest.aRefillGoesOnPastWhatTheSurvivorsLeaderCannotRead`, which fails on 199fe28. `faults/refill/refill_hangs_on_a_bad_sector_of_the_survivors_leader.py` passes.
