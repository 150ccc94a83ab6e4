# A frozen leader of the survivor stopped the refilled side

## Found by

An independent test of leads to lost data in release 0.4.0, by a model.

## How it showed

A deposed leader woke after a refill, and pulled from a position of the lost history. The refilled side took that for proof of a loss, and stopped.

## Cause

A pull's position included uncommitted events, and named no history.

## Fix

A pull names the lineage that its position is of, and any other refuses it. A deposed leader may hear of the new lineage before it hears of its successor, so a mirror changes its lineage only after it has committed an empty entry.

## Test

`PutBackTest.aDeposedLeaderOfTheSurvivorDoesNotStopTheRefilledSide`, which fails on 199fe28. `faults/refill/frozen_survivor_halts_the_refilled_side.py` passes.

The script's set-up counted on a leader that sends only two entries ahead, and so failed from 0.9.0 on. It now drops the frozen leader's packets to its peers. Its timings and verdict are unchanged.
A first version ended the drop before the leader woke, and passed once in two runs on 199fe28, which has the bug. The present one failed there, as it must.
