# One costly reader failed other feeds' reads

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

Forty connections read a feed with 30,000 deleted posts. On 0.3.0, pages of another feed with 2,500 got 503. On 0.4.0 the script passed, but the queue was the same.

## Cause

Long reads shared one queue in the order of their arrival.

## Fix

Feeds take turns in a store's queues. A full queue refuses the last read of the feed that has the most waiting.

## Test

`LongReadsTest.oneFeedsReadersLeaveRoomAndTurnsForOthers` fails without the fix. `faults/overload/costly_reader_fails_others.py` passes.
