# An edited post keeps its original text (open)

## Found by

The known issues of 0.4.0.

## How it showed

After edits had shortened 400 posts of 30 KB to a word each, the list store was as full as before.

## Cause

A post's cell holds the whole post event and its winning edit. The original's hash decides between two rival posts, and the digest hashes the cell's bytes.

## Fix

None was tried. Dropping the text changes every such cell's digest, so old and new nodes would report a mismatch in a rolling upgrade. It needs a new cell format that keeps the hash, and digests with versions. No answer is wrong, and the cost is one text for each edited post.

## Test

`faults/edited_post_keeps_its_old_text.py` shows it.
