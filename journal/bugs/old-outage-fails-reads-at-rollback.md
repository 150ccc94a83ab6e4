# An outage that had ended failed reads at a rollback

## Found by

An independent test of the move, by a model.

## How it showed

A list node died and came back while the row store served. At the rollback, reads got 503 after 58 ms.

## Cause

Only an answer ended an outage, and nobody had asked that node since. Each kind of call kept its own record, so a first `rating` after any outage met the same.

## Fix

A run of refusals counts as an outage only while the last is under 1.6 s old.

## Test

`ReadLimitsTest.anOutageThatEndedUnnoticedFailsNoLaterRead` fails on 199fe28. `faults/move/old_outage_fails_reads_at_rollback.py` passes.
