# `export` overwrote an earlier backup without a word

## Found by

A run of the manual's steps, by a model.

## How it showed

`export --output` with the name of an earlier backup replaced it silently. An export of a new, empty or restored cluster could so destroy the only copy of some events.

## Cause

Only an export with `--since` looked at the file.

## Fix

The file is replaced only if it is empty, or is one whole export from whose position the data center would go on, which proves that it still has all those events. The command then says so. It refuses any other file.
Refusing every existing file would have stopped the nightly jobs that the manual allowed. Keeping the earlier file under another name would have kept erased texts, and filled disks.

An independent test of this fix, by a model, then had an export with further lines joined to it replaced, and those lines lost. Now an export's checksum must cover every event of the file.

## Cost

The earlier file is read once. A job that reuses a name is refused after a restore, a refill or a change of data center, until the file is moved away.

## Test

`TransferTest.anExportReplacesOnlyAFileWhoseEventsTheClusterHas`.
