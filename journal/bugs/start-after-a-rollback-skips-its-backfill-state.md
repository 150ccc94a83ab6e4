# A start just after a rollback showed no backfill

## Found by

A test of moves, by a model.

## How it showed

A `migrate start` within a moment of a rollback's end showed `verifying` and 100% for the whole move.

## Cause

Control still had the reports from before the row nodes freed their copies. It took those copies for live, and left `backfilling` at once. The verification did wait for the new ones.

## Fix

A shard begins its backfill only once no live row copy is known from before the command. That takes one report.

## Test

`SecondMoveTest.aStartJustAfterARollbackShowsItsBackfill`.
