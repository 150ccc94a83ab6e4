# `export --since` repeated events after a joined file

## Found by

An independent test of import, export and the archive in release 0.4.0, by a model.

## How it showed

With Friday's and Monday's pieces joined in that order, `--since` the joined file exported Friday's events again.

## Cause

`BackupCheck.position` took the stamp that it had read last.

## Fix

It takes the piece that no other goes on from, and refuses a file that has several. The stamps' times would have been simpler, but they come from different gateways' clocks.

## Test

`InputFilesTest.sinceGoesOnFromTheLastPieceOfAJoinedFileInAnyOrder`. On 199fe28 it gets the first piece's position.
