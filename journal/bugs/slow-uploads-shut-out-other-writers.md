# One client's uploads got every other write of over 64 KiB refused

## Found by

An independent test of clients and connectors, by a model.

## How it showed

While 32 uploads of up to 1 MiB came over a slow link, all other users' writes of 100 KB got 429. During `import --parallel 128` over a fast one, a third did.

## Cause

Since [an earlier fix](parallel-import-over-a-slow-link-saves-nothing.md), a body takes its declared length from the budget at once and keeps it for up to a minute. Those of up to 1 MiB could fill all of it.

## Fix

A body of up to 1 MiB that does not fit goes on an overdraft of a further quarter. There it takes only what has arrived, and gets 429 unless it arrives in 2 s, so slow uploads hold little of it.
Each halving of the size opens another quarter of the overdraft, so an import's large bodies cannot fill it either. Parsed events on their way to the log have the same overdraft.

A gateway cannot tell callers apart, so a flood of quick writes can still get writes of its own size refused.

## Test

`BodyMemoryTest.uploadsThatHoldTheWholeBudgetLeaveRoomForAModestWrite` gets 429 without the fix. `faults/overload/slow_uploads_shut_out_other_writers.py` and `faults/overload/parallel_import_refuses_other_writers.py` pass.
