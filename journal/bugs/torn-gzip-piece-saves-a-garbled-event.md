# A torn gzip piece before the next one saves a garbled event

## Found by

An independent test of the fixes to `import`, by a model.

## How it showed

An export that was cut short was joined with a small next piece, and imported from a pipe. The import failed, but had saved an event with another restaurant. The sound backup's true event was then refused. About one cut in 200 does this.

## Cause

The decoder takes the next piece's bytes for the rest of the torn block, and then runs out of input. `GzipDamage` took that for a plain cut, which garbles nothing.

## Fix

Only a member that matches its checksum gives events. One that ends early is refused like a damaged one, and the error says how to unpack it.

Looking for a whole member inside the unfinished one was not taken. It would miss a next piece that is plain text, a few zeros, a line end, and a flipped bit before a true cut. Nothing but the checksum tells any of those from a plain cut.

The cost is that `--partial` no longer saves the lines of a gzip member that is only cut short. The operator unpacks it first.

## Test

`InputFilesTest.noBytesAfterACutInAGzipMemberGiveOutAGarbledEvent`, and `faults/torn_gzip_piece_before_the_next_saves_a_garbled_event.py`. Both fail without the fix.
