# Callers that returned after a long partition were held

## Found by

An independent test of [the fix for a late surge](surge-after-a-long-partition-fails-reads-abroad.md) on real processes, by a model. No release had this bug.

## How it showed

A side was cut off for 160 s, from its callers too. They returned with the link at their old 7,000 posts a second, and were held for up to 1.3 s. Release 0.6.0 took 0.07 s.
In a module test in which the other side lags, they got 429.

## Cause

After a minute apart a gateway learns its usual rate anew, and that was then 0.

## Fix

After a long partition each caller has the higher of its rates from before it and from within it.

## Test

`LiveBatchesTest.norCallersThatWereAwayInIt` fails without the fix. `faults/overload/callers_that_return_after_a_long_partition_are_held.py` showed the bug.
