# A side that was once refilled needed all its log nodes after a restart

## Found by

An independent test of the operator's tools in release 0.4.0, by a model.

## How it showed

It restarted as a whole, lost one log node while it waited, and gave 503 after `vouch`.

## Cause

That all three replicas had carried their old logs over was known only in memory.

## Fix

Each replica notes it in its folder, by lineage.

## Test

`PutBackTest.aSideThatWasOnceRefilledNeedsNoMoreLogNodesThanAnother`, which fails on 199fe28. `faults/refill/once_refilled_side_needs_all_log_nodes_after_a_restart.py` passes.
