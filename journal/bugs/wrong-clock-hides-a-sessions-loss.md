# A clock that was behind hid a session's lost write

## Found by

A reading of [the eras](session-survives-old-disks-on-both-sides.md) by a model, and then the simulation. It has no script.

## How it showed

The disks were put back, and control's clock was behind the start of an era that went with them. A session of that era got 200 without its post.

## Cause

An era's id is the time of its start. A gateway took an id above the newest for an era that it had yet to hear of, and let the session pass.
And a clock behind the newest era gave the next id by adding 1, so a lost era and its successor could share one.

## Fix

A read whose era is above the newest waits. If a list that was asked for after the gateway first met that era still lacks it, the session has lost events. For the other side's eras, two of its replicas must have answered.
The step is now random, among 16 million.

Letting the session make control begin an era above its own would have needed no waiting, but any made-up token could then have flushed the list.

It costs such a session up to a second before its 409, or about four in the other data center, where it gets 503 during a partition. A restore from a backup was never affected, since it has another lineage.

## An era that begins early

A replica that leads before it has seen a leader serve begins an era, although the others kept running. Pausing one replica and restarting another did not bring that about in twelve rounds. Losing the calls for the newest cut did.
It spoils no session, because such an era keeps every stream whole. It only uses one of the list's 1,024 places.

## Test

`SessionErasTest.aClockThatIsBehindHidesNoLoss` and `norDoesItInAPartition` get 200 without the fix. `anEraThatBeginsEarlySpoilsNoSession` passed before it too.
