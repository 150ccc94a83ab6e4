# A refill passed over a drained log node that was down

## Found by

The model that wrote [the fix before it](refilled-side-serves-while-a-stranded-log-waits.md). A script then showed it on real processes.

## How it showed

A node had given its seat away, and still had the only copy of some saved posts. It was down at `refill`, which succeeded, and both sides served without those posts.

## Cause

Nothing told a node that was drained and retired from one that had yet to clear its logs away.

## Fix

A drained node with no log left says so in the roster, which both data centers keep. `refill` refuses while any other log node is silent, unless it gets `--accept-loss`. Asking that for every retired node would have made the option a habit.

The word is kept among the revoked machines, so earlier releases store it and pass it on. `log.seats` gained a last field.
A node that was drained and stopped under an earlier release has never said it. Start it once, even on an empty folder, or give the option.

A backup of a cleared node's disk is like any other disk that turns up later: its events are saved when the node starts on it.

## Test

`StrandedLogsTest.aRefillNeedsADrainedNodeUntilItHasClearedItsLogs` and `faults/refill/refill_passes_over_a_drained_node_that_is_down.py`.
