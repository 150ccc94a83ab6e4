# An import sent garbled events from a damaged gzip file

## Found by

An independent test of the clients, by a model, as a lead from reading the code.

## How it showed

A test flipped each bit of a small gzip file. The reader gave out lines that were never in it, which `--partial`, or an import from a pipe, would send.

## Cause

A member's checksum comes at its end, after the events have been sent.

## Fix

The import reads gzip data through once before it sends any, and stops at the first damaged member.
A file that [looks only cut short](torn-gzip-piece-saves-a-garbled-event.md) still gives its whole lines.

The cost is one more decompression, and a temporary copy of gzip data from a pipe. The sound lines of a damaged member are saved only if the operator unpacks it.

## Test

`InputFilesTest.noFlippedBitOfAGzipFileGivesOutAGarbledEvent`. There is no script.
