# A refused purge stopped the row store's erasure

## Found by

An independent test of erasure, by a model.

## How it showed

A purge got 503 because the mirror lagged, and the other side was then abandoned. Every later purge failed with "has yet to catch up".

## Cause

A row node kept the highest positions of all orders that it had seen, even of one that the log had refused. Those events never came, and it merged no copy that was short of them.

## Fix

A row node goes by the latest orders. Every round repeats those that the log has saved, so nothing is lost.

## Test

`ErasureProceduresTest.anOrderThatOnlyTheRowNodesTookHoldsUpNoLaterOne`, and `faults/erasure/failed_purge_stops_erasure_after_an_abandon.py`.
