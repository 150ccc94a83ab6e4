# Dead witnesses held up a new view

## Found by

An independent test of the fixes, by a model. No release has the bug.

## How it showed

All row nodes died after `finish`, and a rollback ended in `idle`. `views enable` then waited for the dead nodes.

## Cause

[The fix for a wrong list copy](wrong-list-copy-serves-on.md) keeps such row copies as witnesses, and a view waited for every holder.

## Fix

A view waits neither for a witness's build nor for its verification. A witness that returns counts as built only with the view, so it is compared only then, and a new move verifies it before any cutover.

A copy that has missed a serving view reports that it has passed no verification. Control would have given up such a witness without a comparison, so it now keeps it.

The view serves from the list store with no comparison until a witness returns, as on any `idle` shard.

## Test

`ServingListCopyTest.aNewViewDoesNotWaitForWitnesses` and the two tests after it, and `faults/views/view_waits_for_dead_row_nodes_after_a_rollback.py`.
