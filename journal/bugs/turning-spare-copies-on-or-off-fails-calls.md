# Turning spare list copies on or off failed calls

## Found by

An independent test of the operator's tools, by a model.

## How it showed

After the documented steps to turn them on, spares crowded out serving copies, and reads and writes got 503 at 120% of the room. The steps to turn them off failed reads while each list node replayed.

## Cause

Each node read `list_copies` at its own start. A list node with the old setting took the spares of control's plan for its own shards. A gateway with the new one knew no spare, while `nodes restart` counted on it.

## Fix

Control names a node's spares in each answer to its reports, and a gateway takes them from the status. A node's own setting matters only until it has heard from control, or under control of an older release.

A shard that was once named stays a spare until the node restarts. Control's replicas can differ in the setting, and a change of leader sends no new plan.
Working the pairs out on the node whatever its setting is would have needed no message. But `bench node` gives a list node its partner's shards as its own.

## Cost

None beyond that field.

## Test

`SpareListCopiesTest.sparesThatOnlyControlsFileAsksForAreReadAndGiveWay` fails without the fix. The scripts are `spare_copies_that_were_turned_on_crowd_out_the_serving_ones` and `turning_spare_copies_off_fails_reads`.
