# A pause did not stop a view's build

## Found by

An independent test of the optional views, by a model.

## How it showed

`views list` said that the move is paused, while the build went from 0% to 100%.

## Cause

A view followed the pause of the main copies. That covers only a backfill and a rebalance, since it must not hold a repair.

## Fix

A shard's plan also carries the operator's pause itself, and a view that is being built heeds it on both stores. Store nodes of 0.9.0 skip the field.

## Test

`ViewScenariosTest.aPauseHoldsABuildOnEitherStore`, and `faults/views/pause_does_not_stop_a_views_build.py`.
