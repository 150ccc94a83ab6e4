# A mismatch in a new view freed the serving list copy

## Found by

An independent test of the fixes, by a model, which read the code. No release has the bug.

## How it showed

Before a cutover, the list copy and the row copies differed only in a view that did not serve yet. The shard answered no reads while its list copy was replayed. A test of control showed it; it was not tried on a cluster.

## Cause

[The fix for a wrong list copy](wrong-list-copy-serves-on.md) went by the whole digest.

## Fix

The list copy stays if some row copy agrees with it in all that reads can reach. The shard is `failed`, and the view waits.

## What is left

As in 0.9.2, an operator ends such a mismatch, with `start` or with a restart of the list node. A rollback erases it, and the view then serves from the list copy as it is.
While the mismatch is open, a further fault in that list copy sets off no replay. Nodes up to 0.9.2 do not report which part of a digest is read, so with them the list copy is still replayed.

## Test

`ServingListCopyTest.itServesOnThroughAMismatchInAViewThatDoesNotServeYet`.
