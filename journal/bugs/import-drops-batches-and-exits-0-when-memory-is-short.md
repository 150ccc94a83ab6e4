# `import` dropped batches and exited with 0

## Found by

An independent test of import, export and the archive in release 0.4.0, by a model.

## How it showed

`import --parallel 64` with 512 MiB of memory saved 97,562 of 100,000 rows and exited with 0.

## Cause

A sender caught only `RuntimeException`, so an `OutOfMemoryError` ended its thread and nobody noted the lost batch. Nothing compared the answers with the input, and the requests in flight had no bound in bytes.

## Fix

Three things, since each covers a hole in the others:

- Any `Error` in a sender fails the import.
- It exits with 0 only if saved, duplicates and conflicts add up to the events that it read. That also holds if memory runs out in the handler itself.
- It keeps one request in flight for each 24 MiB of heap at most, so that it ends well and does not just fail honestly.

Cost: with a small heap, a high `--parallel` is lowered. The default of 4 is kept from 96 MiB of heap on.

## Test

`TransferTest.anErrorInASenderFailsTheImport` and `anImportFailsUnlessItsAnswersAccountForEveryEvent`. On 199fe28 both imports end with no failure.
