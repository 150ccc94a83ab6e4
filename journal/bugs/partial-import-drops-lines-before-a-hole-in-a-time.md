# `import --partial` left out whole lines before a hole that began in a `time`

## Found by

An independent test of the clients, by a model.

## How it showed

With one block of an export zeroed, 3,777 of the 8,737 whole lines before it were not saved, among them all erased ones. And a torn line that bared the digits of a long id made the import drop its whole batch, and blame a float.

## Cause

A refusal of an exported line's `time` sends the request to the restore call, for events that are dated ahead. That call's own refusal ended the import at once.
The check for rounded ids counted the digits of a torn line, and threw away the batch that was being filled.

## Fix

Both calls now treat an invalid event alike: the import saves what precedes it, and then the erased lines. Only whole events decide whether ids look rounded. If they do, the batch ends before the first such id, as at any other flaw.

## Cost

With `--partial` or from a pipe, a file with rounded ids now has all its events before the first such id saved.

## Test

`TransferTest.savesAllThatPrecedesAnExportedLineWhoseTimeIsTorn`, `aTornLineThatBaresALongIdIsNamedAsTorn` and `savesOnlyWhatPrecedesTheFirstIdThatLooksRounded`, and the script `partial_import_drops_lines_before_a_hole_in_a_time`.
