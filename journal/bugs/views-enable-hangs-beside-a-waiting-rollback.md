# `views enable` hung beside a waiting rollback

## Found by

An independent test of the optional views, by a model.

## How it showed

A rollback waited for memory. A view that was enabled then stayed `verifying` for ever, and was not shown as blocked.

## Cause

The view asked for a verification as the command `verify` does, and that did nothing for a shard that was rolling back.

## Fix

Such a shard is verified for as long as the row store serves it. The rollback does not wait for that.

## Test

`ViewScenariosTest.aViewIsVerifiedWhileARollbackWaitsForMemory`, and `faults/views/views_enable_hangs_beside_a_waiting_rollback.py`.
