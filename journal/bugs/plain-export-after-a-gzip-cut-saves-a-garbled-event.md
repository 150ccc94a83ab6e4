Outdated: a gzip member without its checksum now [gives no event](../imports-drop-nothing.md#no-guessing-at-gzip).

# A plain export after a cut in gzip data saved a garbled event

## Found by

An independent test of the clients, by a model.

## How it showed

- A gzipped export that was cut short was joined with a small plain one. The import failed, but had saved a check-in at another restaurant. About 3 cuts in 1,000 do this.
- From a pipe, joined gzip pieces whose last was only cut short lost all lines of that piece, with a false message. The same bytes in a named file gave them all.
- About one mere cut in 2,000 of a named file saved nothing.

## Cause

All three come from [the check for bytes after a cut](torn-gzip-piece-saves-a-garbled-event.md). It took eight bytes of printable ASCII for text. An export's line ends in a stamp with tabs, and a post may end in any character, so both were missed. Random bytes met the rule too often.

The copy of a pipe supports marks, so the decoder stepped back in it at each member's end. The check then saw the next header twice, and took it for another piece.

## Fix

`TextEnding` takes 16 bytes of any UTF-8 for text, also if they begin or end inside a character. Fewer bytes count if they are a line or look like words, and UTF-16 counts too.
The decoder now steps back in a buffer of its own, so the check sees each byte once, whatever the source.

It stays a guess, since a cut with a few bytes after it is also the true beginning of another sound file. Of 500,000 cuts in random bytes, 58 are refused, where 192 were.
The price is that 8 to 15 printable bytes with no line end, which do not look like words, now pass like other stray bytes. No event is that short.

## Test

`GzipEndingTest`, and `InputFilesTest.joinedGzipPiecesThatAreOnlyCutAreSoundInThePipesCopyToo`, which fail without the fix. The scripts in `faults/` are `torn_gzip_before_a_plain_export_saves_a_garbled_event.py`, `cut_gzip_pieces_from_a_pipe_lose_their_whole_lines.py` and `cut_gzip_that_ends_like_text_saves_nothing.py`.
