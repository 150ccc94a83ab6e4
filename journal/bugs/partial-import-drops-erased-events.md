# `import --partial` of a torn export dropped every erased event

## Found by

An independent test of erasure, by a model.

## How it showed

The restored cluster counted 39 check-ins in place of 79, and the message named only the torn line.

## Cause

Erased lines are held back until the input has ended. A flaw in the input was recorded like a failed request, and after one of those nothing more is sent. Besides, one erased line whose delete was in the lost part would have got its whole batch refused.

## Fix

A flaw now only ends the input: the rivals and the erased lines before it are sent as after a whole one. An erased line that lacks its delete is passed over and named, and the import exits with 1. The gateway lists all such lines of a request in `also`, so they cost one more request. With an older gateway, each costs one.

## Test

`TransferTest.theErasedLinesBeforeAFlawAreRestoredOrNamed`, and the script `partial_import_of_a_torn_export_drops_erased_posts`.
