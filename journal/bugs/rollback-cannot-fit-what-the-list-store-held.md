# A rollback could not fit what the list store had held

## Found by

An independent test of verification, by a model.

## How it showed

A list store that was 6% full was moved and finished. With no further event, `rollback` waited for ever with `memory is short`.

## Cause

The replay wrote entries where live steps had written references, and only a copy that served was allowed references.

## Fix

Every list replay [keeps to its room](list-restart-fills-store.md) with references, and the shard's `detail` says so. The node remembers a copy's size after the row store has taken over. A rollback still waits if content and follows alone do not fit.

## Test

`HoldsAgainTest.aRollbackFitsWhatTheNodeHeld` fails on 0.4.0. `faults/move/rollback_cannot_fit_what_the_list_store_held.py` passes.
