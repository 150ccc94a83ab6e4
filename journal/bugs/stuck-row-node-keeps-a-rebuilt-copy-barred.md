# A row node with a failed disk kept another's rebuilt copies barred

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

One row node's disk refused writes, and another's was replaced. The rebuilt copies stayed barred and `finish` waited. With the third node down, every read got 503.

## Cause

The same as for [the drain](stuck-row-node-cannot-be-drained.md): their verification waited for the node that never caught up.

## Fix

The same.

## Test

`EndlessWaitsTest.aRowNodeThatStandsStillKeepsNoRebuiltCopyBarred`. On 199fe28 it never ends. `faults/verification/stuck_row_node_keeps_a_rebuilt_copy_barred.py` passes.
