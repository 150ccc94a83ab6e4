# A torn gzip piece before the next one saves a garbled event

This is open.

## Found by

An independent test of the fixes to `import`, by a model.

## How it showed

An export that was cut short was joined with a small next piece, and imported from a pipe. The import failed, but had saved an event with another restaurant. The sound backup's true event was then refused. About one cut in 200 does this.

## Cause

The decoder takes the next piece's bytes for the rest of the torn block, and then runs out of input. `GzipDamage` takes that for a plain cut, which garbles nothing.

## Fix

None was tried. A whole member inside the unfinished one could count as damage.

## Test

`faults/torn_gzip_piece_before_the_next_saves_a_garbled_event.py`, which is expected to fail.
