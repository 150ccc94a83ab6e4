# A raised limit was ignored for a minute

## Found by

An independent test of the move, by a model.

## How it showed

After `limit 1`, `start` and `limit 100`, a backfill of one second took 34 more.

## Cause

Each call to the log carries its pace. The log puts a call off after 2 s, and the store sent the same call again, with the old pace.

## Fix

A repeated call takes the present pace. At first, calls that were already queued kept theirs for up to 2 s, and `LimitTest` was loosened for that.
Now a store node whose pace has doubled tells the log nodes where its calls wait, and they send those back. In the simulation the new pace begins after 110 ms.

## Test

`RaisedLimitTest` fails on 0.4.0. `faults/move/raised_limit_is_ignored.py` passes. `LimitTest` has 0.3.0's data and its 700 ms again, and allows 900 ms for three times the data. Both cases fail without that message.
