Outdated: a gzip member without its checksum now [gives no event](../imports-drop-nothing.md#no-guessing-at-gzip).

# A torn gzip piece before the next one saves a garbled event

## Found by

An independent test of the fixes to `import`, by a model.

## How it showed

An export that was cut short was joined with a small next piece, and imported from a pipe. The import failed, but had saved an event with another restaurant. The sound backup's true event was then refused. About one cut in 200 does this.

## Cause

The decoder takes the next piece's bytes for the rest of the torn block, and then runs out of input. `GzipDamage` took that for a plain cut, which garbles nothing.

## Fix

`GzipEnding` looks for whatever people put after a torn file: the header of another gzip piece, plain text, a line end of two bytes, and zeros. It also looks for the size of a member whose end the decoder has missed.
An unfinished member with any of these is refused like a damaged one, and the error says how to unpack it. By estimate, one true cut in 2,000 was refused too, until [a later fix](plain-export-after-a-gzip-cut-saves-a-garbled-event.md).

The first fix refused every member without a checksum. That was taken back before the release, since it broke the promise that `--partial` saves every event before a torn line.

While that promise holds, a flipped bit before a true cut, or a few arbitrary bytes after it, cannot be caught: the result is also the true beginning of another sound file.

## Test

`InputFilesTest.noBytesAfterACutInAGzipMemberGiveOutAGarbledEvent`, and `faults/importing/torn_gzip_piece_before_the_next_saves_a_garbled_event.py`. Both fail without the fix.
