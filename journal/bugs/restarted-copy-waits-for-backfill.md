# A restarted serving copy waited behind the backfill

## Found by

An independent test of the move, by a model.

## How it showed

Under `limit 1`, a restarted row node was not back with its one finished shard after 45 s.

## Cause

A node runs one replay at a time, and took copies in the order of their shards.

## Fix

Copies that serve go first, and never share a replay with those that stand by. They cancel a backfill that has begun, which then fetches again. A returning copy's calls are not paced at the log, where they would have queued behind other nodes' backfills.

A node that rebuilds both kinds from nothing now reads the log twice.

## Test

`ServingFirstTest.aRestartedCopyThatServesGoesBeforeTheBackfill` fails on 0.4.0. `faults/stores/restarted_copy_waits_for_backfill.py` passes, with the copy back in 4 s.
