# After a lone refill, a session waited for a side of which it needed nothing

## Found by

Seeds 1000000007187 and 1000000007279 of [the overlapping procedures](../runs/overlapping-procedures.md).

## How it showed

A refresh read its first page in the west, which was then refilled from its own logs. The east began its refill, and was cut off. The next page got 503 until the east was abandoned again, and then 409.

## Cause

A session that had lost positions got its 409 only at a cut that was proven to hold all that both sides had saved. A lone refill keeps no position, so the wait for the east protected nothing.

## Fix

While the other side is cut off, a session with no position left there gets its 409 at once. One that has such a position still waits, since the 409 would drop it.

The history checker had excused too much after a lone refill. It now excuses a 409 or an export's 400 only for a token from before the refill's end, and no second 409 of a session.

## Test

`SessionOfLoneRefillTest`, and `CheckerTest` for the checker. Both seeds pass on 0.9.2 with only these two changes.
