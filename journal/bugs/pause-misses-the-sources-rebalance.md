# A pause missed the source's rebalance

## Found by

An independent test of second moves, by a model.

## How it showed

With an idle target, the status said `paused`, while `nodes rebalance` moved the copies of the store that served.

## Cause

Control cleared the source's pause in every round, and never gave it the target's. The opening of a second move dropped a pause too.

## Fix

The source shares the target's pause, except while a rollback or a mismatch waits for its copies. A pause outlasts an opening. `nodes rebalance --wait` now also sees the source's progress, and whether it is paused or blocked. No format changed.

## Test

`SecondMoveTest.aPauseHoldsTheSourcesRebalance`, `MigrationStatusTest.aRebalanceOfTheSourceThatIsPausedOrBlockedEndsItsWait`, and `faults/reshard/pause_misses_the_sources_rebalance.py`.
