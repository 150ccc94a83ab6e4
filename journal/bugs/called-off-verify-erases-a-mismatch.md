# A verification that was called off erased a mismatch

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

After a mismatch, `verify`, `rollback` and `cutover` left a clean status. `finish` freed the list copy, and 40 of 40 pages were wrong.

## Cause

`verify` dropped the mismatch at once, so that `--wait` could tell the next verdict from the last.

## Fix

Only a verdict replaces a mismatch. `verify --wait` tells a new one by its text, which names its cut.
A shard that kept its mismatch through `rollback` and `start` also stopped no cutovers when it failed again. Now it does.

## Test

`MismatchTest.aVerificationThatIsCalledOffLeavesIt` and `aShardThatFailsAgainStopsTheCutoversAgain`, which fail on 199fe28, and a case in `WaitTest`. `faults/verification/called_off_verify_erases_a_mismatch.py` passes.
