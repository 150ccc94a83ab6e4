# One node without a route parted the data centers

## Found by

An independent test of the log, by a model.

## How it showed

Only the preferred leader could not connect to the west. The east showed none of the west's events until that node was killed.

## Cause

Only a leader mirrors, or fetches the other side's cuts, and a failing pull was no reason to hand over.

## Fix

Every member of a log or control group calls the other side's group four times a second, and tells its leader whether it gets through. A leader that alone does not hands over after about 3.5 s, and is not given the lead back until it does. Handing over at every failing pull was the other choice, but then leaders would change throughout a real partition.

Cost: those calls, and one field in a message.

## Test

`UnfitLeaderTest.oneWithoutARouteToTheOtherSideStaysAway`, for the log and for control, which fails without the fix. `faults/links/one_node_without_a_route_parts_the_data_centers.py` passes.
