# A restart loses what a backfill has fetched (open)

## Found by

The known issues of 0.4.0.

## How it showed

A paused backfill stood at 31%, and at 0% after its row nodes had restarted in turn.

## Cause

A replay keeps its changes in memory and scratch files until it has them all, so that it writes each row once. Neither outlives the process.

## Fix

None was tried. Building what is there at a pause would keep the disk busy after the operator has asked it to stop, so it needs a durable spool. It costs only time.

## Test

`faults/restart_forgets_backfill_fetch.py` shows it.
