# A pause kept a mended list copy from serving

## Found by

An independent test of the fixes to verification, by a model. [The bar on an outvoted list copy](wrong-list-copy-serves-on.md), which was not yet released, caused it.

## How it showed

Row copies had outvoted a list copy, and the operator paused the move. Two row nodes restarted, and the list node was mended. Its right copy then answered no reads until `resume`, and nothing named the pause.

## Cause

Control went on with the verification, but its plan still told the row nodes to pause. A paused copy that is not live does not catch up, so the comparison never began.

## Fix

The plan does not pause the row copies of a shard whose list copy is barred, as it does not pause those that serve.

A later test found that such a paused shard, once its list node was stopped and `start` was given, verified its row copies without end. A takeover needs a last verification, which never counts in a pause.
The shard now rests, is `blocked`, and names `resume`. `aPausedTakeOverRestsAndSaysWhy` failed without that, and its script is `paused_barred_shard_verifies_for_ever`.

## Cost

While such a shard answers no reads, `pause` does not stop its row copies' work.

## Test

`ServingListCopyTest.aPauseDoesNotKeepTheMendedCopyFromItsWitnesses` failed without the fix. The script is `pause_keeps_a_mended_list_copy_barred`.
