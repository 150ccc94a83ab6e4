# A replaced machine could move a log seat

## Found by

A reading during an independent test of pairs of procedures, by a model.

## How it showed

A holder may die after it has stored a move, and before anyone has heard of it. If it was replaced and then returned, its greeting moved the seat away from its successor, to a node that might have no data. Only the simulation has shown that greeting.

## Cause

A node merged a greeting's moves before it checked the caller.

## Fix

It takes no moves from a machine that it knows to be replaced. That costs nothing.

## Test

`ReplacedMachineTest.aSeatsMoveThatOnlyAReplacedMachineKnowsHasNoEffect`. There is no script.
