Outdated: a gzip member without its checksum now [gives no event](../imports-drop-nothing.md#no-guessing-at-gzip).

# A gzip file with a lost block passed for one that is cut short

## Found by

An independent test of the unreleased fixes for 0.9.3, by a model.

## How it showed

In a model of the check with zlib, one block of 4 KiB near the end of a whole export was zeroed. In 157 of about 23,000 cases, the file passed for one that is only cut short.
None of those gave a garbled event that was valid, so **no harm was shown on the real command.**

## Cause

The decoder missed the member's end, and the zeros changed the decoded size by more than `GzipEnding` allows for damage.

## Fix

A sector of zeros in the last MiB counts as damage. The decoder stops by itself at one that lies further back, as it does at other foreign bytes.

## Test

`GzipEndingTest`. The test's own script was not kept, since its search for a harmful case finds none.
