# `migrate limit` prolonged the outage of a lost list copy

## Found by

An independent test of this release's fixes to the move, by a model, on real processes.

## How it showed

Shards were held under `limit 5`, the list node died, and the operator gave `cutover`. Reads got 503 for as long as the paced digests took.

## Cause

Row copies are now [compared before they take over](copy-goes-wrong-before-its-cutover.md). Only the replay of a serving copy ran flat out, and no other work that an outage waits for.

## Fix

Work runs flat out while a shard that is bound for the row store has lost its list copy, or a moved shard has no row copy that may be read. That covers their backfill too, which 0.4.0 paced.

## Test

`FinalChecksTest.noLimitSlowsTheDigestsThatEndAnOutage`. Without the fix the pace stays at 5%. `faults/move/limit_prolongs_a_lost_list_copys_outage.py` passes.
