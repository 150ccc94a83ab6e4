# A raised limit was ignored for a minute

## Found by

An independent test of the move, by a model.

## How it showed

After `limit 1`, `start` and `limit 100`, a backfill of one second took 34 more.

## Cause

Each call to the log carries its pace. The log puts a call off after 2 s, and the store sent the same call again, with the old pace.

## Fix

A repeated call takes the present pace. Calls that are already queued keep theirs for up to 2 s.

## Test

`RaisedLimitTest` fails on 0.4.0. `faults/raised_limit_is_ignored.py` passes.
