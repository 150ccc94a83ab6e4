Outdated: returning witnesses bar the list copy again, [unless the rollback had `--trust-list`](../trusting-the-list-copy.md). The script is now `plain_rollback_lets_an_outvoted_list_copy_serve`.

# Wrong row copies that returned undid a rollback

## Found by

An independent test of the fixes to verification, by a model. [The bar on an outvoted list copy](wrong-list-copy-serves-on.md), which was not yet released, caused it.

## How it showed

All row copies answered wrongly after `finish`. The operator stopped their nodes and rolled back, and the right list copy served. When those nodes started again, the shard gave 503 until a second `rollback`.

## Cause

A rollback without a witness keeps the row copies, and compares them when they return. Their verdict barred the list copy like any other, although the operator had just chosen it over them.

## Fix

The witnesses of a rollback set no bar. The list copy is still replayed once, and the mismatch shows.

## Cost

After such a rollback, a list node that always builds wrongly serves its second build, as it does after any other rollback.

## Test

`ServingListCopyTest.wrongWitnessesThatReturnDoNotUndoARollback` failed without the fix. The script is `sick_rows_that_return_undo_a_rollback`.
