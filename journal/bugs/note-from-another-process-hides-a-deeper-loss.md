Outdated: the note now [carries the history of its 409](../loss-reports.md).

# A note from another process hid a deeper loss

One case of this bug is open.

## Found by

It was left by the fix for [a second, deeper loss](batcher-hides-a-second-deeper-loss.md).

## How it showed

A restore lost a user's last post. Another process got the 409, and the app called `noteLossHeard` in the batcher's process. A second restore lost an earlier post too, before the batcher had saved anything. The user was never told of that.

## Cause

A 409 counts only for the history that its header names. A note has no header, so it counted for every history.

## Fix

For a token that this client has not seen refused, `noteLossHeard` repeats a read with it in the background, and takes the history from that 409. Notes share a read that is under way.
If it gets no answer in 10 seconds, the note counts only for losses that the batcher already knew.

Counting no note from before the batcher knew of the loss would need no read. But it would give a second 409 after most single restores, since the resend usually follows the note.

## Cost

A client with a batcher makes up to one small read for each such note. If that read fails, or a side restarts before the batcher's next write, the user gets one more 409.

## What is left

A note that itself comes only after the second restore can still hide that loss. The batcher's process then sees the same calls and answers as if the 409 had come after both restores, when the user must not be told again.
A gateway cannot always help, since the second restore can erase the record of the first. Only the other process knows, so a fix needs the app to pass on something from the 409 itself, which `noteLossHeard` does not take.

## Test

`BatcherTokensTest.aNoteFromAnotherProcessCountsForNoLaterRestore` and the script `note_from_another_process_hides_a_deeper_loss` show the fix.
`aNoteThatComesAfterASecondRestoreHidesNoDeeperLoss` shows what is left, and is expected to fail. Both tests have twins in `batcher.test.js`.
