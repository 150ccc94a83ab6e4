# A shard that missed its daily verification waited another day

## Found by

A reading of the journal against the manual, by a model.

## How it showed

Only in control's tests. A shard that was paused in its turn, or had fewer than two row copies then, was passed over. A restart at the same hour of each day could have kept it unverified for ever.

## Cause

The record held only the next turn, so nothing remembered one that was missed.

## Fix

The record also lists the shards that have missed their turn. Control verifies each as soon as it can be compared, one at a time. Holding the turn at such a shard would have needed no new field, but one dead node could then have stopped all others' turns.

## Cost

Control's records and checkpoint have one more optional last field, which older releases skip. It takes no byte while no turn is missed.

## Test

`DailyVerificationTest.missedTurnsAreMadeUpOneAtATimeAlsoByANewLeader` fails without the fix.
