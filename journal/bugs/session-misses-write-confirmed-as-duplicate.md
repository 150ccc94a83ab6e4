# A session missed a write that was confirmed as a duplicate

## Found by

An independent check of a record of clients under faults, by a model.

## How it showed

A check-in was resent to the east. A read of its counter in the west, with that answer's session, gave 0. A random run met it too.

## Cause

That of [the resent write](session-misses-resent-write.md).

## Fix

The same.

## Test

The simulation's `SessionsTest.aWriteThatIsResentToTheOtherSideIsInItsSession` fails on 199fe28. `faults/sessions/session_misses_write_confirmed_as_duplicate.py` passes.
