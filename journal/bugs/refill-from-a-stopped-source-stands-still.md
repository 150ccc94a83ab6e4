# A refill from a stopped source stood still

## Found by

A review of the unreleased fixes for 0.9.3, by a model.

## How it showed

In the simulation, the west ran on copies from the start of a refill that had ended, and the east had stopped. `refill --from-stopped` would have waited for that old refill, which never went on. Nothing was lost, and `--again` got round it.

## Cause

The command resumed any refill that the source names. But a source gives up its stop only as it accepts a new order, and only a source that serves makes the other side report a refill as called off.

## Fix

The command starts over if the source has stopped since it accepted a refill that is still copying (`RefillOrder.canGoOn`).

## Test

`StaleRefillTest.aRefillFromAStoppedSourceStartsOverOnEarlyCopies` fails without the fix.
