# The move waited for ever for a list copy that could not fit

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

A list node had no room for two shards. Their row copies had all read one log replica, so they stayed `verifying`, and reads and writes got 503.

## Cause

Row copies that are not separate builds wait for the list copy until its node has been silent for 30 s. This node went on reporting.

## Fix

A list copy is given up after 30 s of silence, of lacking room, or of applying nothing.

## Test

`EndlessWaitsTest.aListCopyThatCannotFitIsGivenUp` and `aListCopyThatStandsStillIsReplaced`. On 199fe28 neither move ends. `faults/move/move_waits_for_a_list_copy_that_cannot_fit.py` passes.
