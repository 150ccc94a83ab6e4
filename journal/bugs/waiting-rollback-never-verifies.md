# While a rollback waited, rebuilt row copies were never verified

## Found by

An independent test of the move, by a model, on real processes.

## How it showed

A rollback waited for a stopped list node. The row nodes' disks were replaced one at a time, and after the third every read got 503.

## Cause

Control looked after row copies only in the phases `moved` and `finished`.

## Fix

A rollback that waits also replaces freed row copies, and verifies barred ones. Its own `detail` stays.
A reader of this fix saw that `verify` did nothing for a held shard whose rollback waits, so `--wait` could take the earlier verdict for its own. It now begins a verification there too.

## Test

`EndlessWaitsTest.rebuiltCopiesAreVerifiedWhileARollbackWaits`. On 199fe28 the first rebuilt copy stays barred. `faults/verification/waiting_rollback_never_verifies.py` passes.
