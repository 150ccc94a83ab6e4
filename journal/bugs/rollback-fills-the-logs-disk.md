# A rollback filled the log's disk

## Found by

An independent test of the move, by a model.

## How it showed

With 200 MiB free on a shared disk, a rollback after `finish` took it to 84 MiB, and 24 of 74 writes got 503.

## Cause

A replay spooled up to three fifths of the free disk, and only a row node left the log its reserve.

## Fix

Every replay plans its spool from what is free beyond the log's 512 MiB, and goes in smaller steps if that is little. A rollback's sorts may still spill, but not below 160 MiB. Refusing them at 512 MiB would leave a rollback waiting that needs only a few megabytes.

## Test

`ServingFirstTest.aRollbackGoesInStepsThatLeaveTheLogItsDisk` fails on 0.4.0. `faults/move/rollback_fills_the_logs_disk.py` passes: the disk fell from 200 to 197 MiB.
