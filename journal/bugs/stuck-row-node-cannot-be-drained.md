# A row node with a failed disk could not be drained

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

A row node's disk refused writes, so it reported and fell behind. A rebalance said `copying to east-row-4` until that node was killed, and `blocked` was false.

## Cause

A verification left out slow copies only before the cutover. Afterwards it waited for every copy whose node reported.

## Fix

Every verification goes on without the copies that are not live, once enough others have been for a few seconds.
Control also notices a copy that reports and applies nothing: after 10 s beside a live copy, or after a minute without progress in a fetch. It counts as stuck, `detail` names it, and a wait for it is `blocked`.
A replay that stands still in its build is not noticed, since a build shows no progress.

## Test

`EndlessWaitsTest.aRowNodeThatStandsStillCanBeDrained`, and two cases of `blocked`. All fail on 199fe28. `faults/stores/stuck_row_node_cannot_be_drained.py` passes.
