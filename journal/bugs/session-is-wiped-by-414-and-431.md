# A 414 or 431 let a read abroad miss its own write

## Found by

An independent check of a record of clients under faults, by a model.

## How it showed

In a partition, an app kept the session of a 414 or 431. Its next read in the other data center got 200 without its write, where 503 was due.

## Cause

That of [the emptied session](refused-call-empties-session.md).

## Fix

The same.

## Test

`HttpTest.onlyAnAnswerToAHeadThatWasReadCarriesASession` fails on 199fe28. `faults/sessions/session_is_wiped_by_414_and_431.py` passes.
