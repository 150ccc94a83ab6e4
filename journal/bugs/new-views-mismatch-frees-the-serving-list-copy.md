# A mismatch in a new view freed the serving list copy

## Found by

An independent test of the fixes, by a model, which read the code. No release has the bug.

## How it showed

Before a cutover, the list copy and the row copies differed only in a view that did not serve yet. The shard answered no reads while its list copy was replayed. A test of control showed it; it was not tried on a cluster.

## Cause

[The fix for a wrong list copy](wrong-list-copy-serves-on.md) went by the whole digest.

## Fix

The list copy stays if some row copy agrees with it in all that reads can reach. The shard is `failed`, and the view waits.

That left a second bug, which 0.9.2 has too. A `rollback` or `start` erased the mismatch with the row copies, and the view then served from the list copy as it was. An independent test of the core, by a model, showed it for `start` on a cluster: a five-star review had one star.
Now the shard's record keeps the list copies that differed, for as long as some view is being verified. The view waits until they agree with row copies, or are seen to be built anew. A replay at the rollback was weighed, but would stop the shard's reads for a view that nobody reads yet.
It costs a restart of the list node, or another move, if the row copies were the wrong ones. A leader of 0.9.2 forgets the doubt.

## What is left

As in 0.9.2, an operator ends such a mismatch, with `start` or with a restart of the list node.
While the mismatch is open, a further fault in that list copy sets off no replay. Nodes up to 0.9.2 do not report which part of a digest is read, so with them the list copy is still replayed.

## Test

`ServingListCopyTest.itServesOnThroughAMismatchInAViewThatDoesNotServeYet`, and `aNewViewWaitsForItAlthoughTheRowCopiesThatDifferedAreFreed`. `faults/views/start_forgets_a_mismatch_in_a_new_view.py` shows the second bug.
