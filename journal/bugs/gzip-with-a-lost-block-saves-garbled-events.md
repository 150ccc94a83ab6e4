# A gzip file with a lost block passed for one that is cut short

## Found by

An independent test of the unreleased fixes for 0.9.3, by a model.

## How it showed

One block of 4 KiB near the end of a whole export read as zeros. `import --partial` saved events that nobody had sent.

## Cause

The decoder missed the member's end, and the zeros changed the decoded size by more than `GzipEnding` allows for damage.

## Fix

A sector of zeros in the last MiB counts as damage. The decoder stops by itself at one that lies further back, as it does at other foreign bytes.

## Test

`GzipEndingTest`, and `faults/gzip_with_a_lost_block_saves_garbled_events.py`.
