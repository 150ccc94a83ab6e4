# After a refill, the survivor showed events in a new order

## Found by

It was a known limit. An independent test, by a model, showed it on real processes.

## How it showed

The east showed B's check-in without A's, which the west had shown before B's was sent.

## Cause

Partitions carried their old logs over one by one, and each step became a cut. The first cut also held all that the survivor had mirrored, which need not be a cut of the lost side.

## Fix

The first cut holds only the lost side's events that the survivor had shown. Control then adds no home event until every partition's leader reports that it is whole, so the rest appear in one cut.
A new leader sees from the recorded refill that this cut is still due, so nothing more is stored.

Cost: the survivor shows none of those events while any old log waits for an operator.

## Test

`PutBackTest.theSurvivorShowsCarriedEventsInTheOrderOfTheirHome`, which fails for both causes on 199fe28. `faults/refill/refill_reorders_actors_abroad.py` passes.
