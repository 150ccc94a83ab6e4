# `import --partial` of a cut export dropped rivals

## Found by

An independent test of import, export and the archive in release 0.4.0, by a model.

## How it showed

An export that was cut inside its last line lost 759 whole lines, each the second content of an identity. None was listed, and a second run did not save them.

## Cause

Such lines are held back until the end of the input, and the flaw was thrown before they were restored.

## Fix

They are restored after any flaw in the input too. The import still exits with 1 and names the torn line. Taking that line for the end was the other choice, but a brace that is missing in the middle looks the same, and would then pass.

A cut gzip file lost whole lines in a second way: the decoder threw away up to 64 KiB that it had already decoded. The reader now takes them first.

## Test

`TransferTest.theRivalsBeforeAFlawAreRestored` and `InputFilesTest.everyWholeLineOfACutGzipFileIsGivenOut`. On 199fe28 the first saves 3 of 6 lines, and the second gets none of 100.
