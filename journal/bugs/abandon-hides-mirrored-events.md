Outdated: `abandon` now [holds such events back, and says so](../held-events.md), and `--show-rest` shows them in steps.

# After `abandon`, mirrored events were never shown or exported

## Found by

An independent test of whole data centers, by a model.

## How it showed

The west lost control, saved more events, died and was abandoned. The east had mirrored them, but its reads and exports left them out, with no warning.

## Cause

`CutPlanner` admitted mirrored events only through the other side's cuts, and none would come.

## Fix

Control records the abandonment, and tells its nodes of it only once the visible cut holds all that was mirrored. Otherwise an export just after the command would still be short.
In 0.9.1, a leader that took over in between told them at once, so an export could be short and a session could get 409. Since 0.9.2, each leader says in a new last field of the state that it has yet to see those events visible. Until one has, gateways answer as in a partition, and the command waits. A gateway that has heard it once does not go back at the next change of leader.
`abandon` refuses while the other side's events still arrive.
While the peer is abandoned, every cut takes all that is mirrored, which also mends a cluster that release 0.9.0 left so.

Nobody knows in which order the lost side showed those events, so one cut takes them all. That has two costs. If they are seconds of work for the stores, reads get 503 for that long.
And if one partition's mirror was further than another's, an event may be shown although an earlier one never arrived.

Since 0.9.3, control does not record an abandonment while it is still admitting a backlog of the lost side's known cuts, as after a partition. Those go in their order and at the stores' pace, and `abandon` may have to be run again meanwhile (`CutPlannerTest`).
Admitting them after the record was the first plan, but control starts to lead afresh at that record, and forgets them. Events of no known cut still come in one cut, since any step within them could show a later one first.

**That stall is still open.** [A refill's steps](refill-stalls-the-survivor.md) cannot be used for it, since they come from notes on the lost side's log nodes, which are gone.
Even parts would be safe only if the lost side had never shown those events. The survivor cannot tell a control that had died from one that it could not reach, so they would trade a stall for a wrong order.

## Test

`AbandonedSideTest.whatWasMirroredIsShownAndExportedFromTheFirstMoment` and `faults/refill/abandon_hides_events_that_were_mirrored.py`.
`SurvivorTest.aLeaderThatTakesOverInMidAbandonHidesNothingThatWasMirrored` has the change of leader.
`CutPlannerTest.anAbandonedSidesEventsOfNoCutEnterInBoundedSteps` shows the one large cut, and is expected to fail.
