# `import --partial` left out whole lines before one that was torn in mid-file

## Found by

An independent test of this release's fixes, by a model.

## How it showed

With one block of an export zeroed, 3,994 of the 8,954 lines before it were not saved, among them all erased ones.

## Cause

The two halves looked like one event, so the gateway refused its whole request. The fix for a torn last line had covered only flaws that the reader sees.

## Fix

When the gateway names an invalid event, the import sends the events before it again, and then treats it like any flaw in the input. A damaged line that still parses as an erased event failed its whole request until 0.9.2. It is now passed over and named, like an erased line that lacks its delete.

## Test

`TransferTest.savesAllThatPrecedesABadEvent`, `TransferTest.aDamagedErasedLineCostsNoOther`, and the script `partial_import_drops_lines_before_a_hole`.
