# The session of a resent write lacked that write

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

A post was saved in the west, whose store lagged, and was sent again to the east, which answered with a duplicate. A read in the west with that session got 404.

## Cause

The log appends nothing for a repeat of a mirrored event that is visible, and answered only with its home position. A home can show an event later than the other side does. Besides, `Receipt.add` overwrote a position, so a deposed leader's answer to a later slice could lower it.

## Fix

`Appended` also says how much of the mirrored stream is visible, and a session requires that if the write had duplicates. This bound is coarser than the
duplicate's own offset, but it is already visible here and saved there, so it keeps no read away in a partition. A receipt keeps the highest positions.

It costs a last field in `Appended`. A log node of 0.4.0 sends none, so the fix holds once the log nodes are upgraded.

## Test

The simulation's `SessionsTest.aWriteThatIsResentToTheOtherSideIsInItsSession` gets 404 on 199fe28. `ReceiptTest`, for the lowered position, fails there too. `faults/sessions/session_misses_resent_write.py` passes.
