# An edited post keeps its original text

## Found by

The known issues of 0.4.0.

## How it showed

After edits had shortened 400 posts of 30 KB to a word each, the list store was as full as before.

## Cause

A post's cell held the whole post event and its winning edit. The original's hash decides between two rival posts, and the digest hashes the cell's bytes.

## Fix

Both stores now drop the text when an edit meets its post, and keep the post's hash for the rivals.

The digest was the hard part. In an upgrade an old list node is compared with new row nodes, and a trimmed copy cannot hash a text that it has dropped. Digests with versions
would have needed a switch in control that waits for every store node, and a flip in mid-verification would have looked like a mismatch. Keeping the whole cell's hash
works only until the second edit. So the cell keeps the hash function's state after the post, and the digest goes on from there with whichever edit is the newest. Every digest is what it was.
A checksum ties the state to the fields that are kept, so a change in those still shows.

It costs up to about 350 bytes for an edited post, so a text shorter than that is left as it is. A shard's tables have version 3, and version 2 is read unchanged.
An old row copy is trimmed only where a merge or another edit rewrites a post's cell together with another. Older gateways read the trimmed post, as its additions follow its last field.

## Test

`TrimmedPostTest`. Without the trimming, `anEditedPostKeepsLittleOfItsFirstText` fails. The other cases hold the digest to the old one for every length up to 2,500 bytes.
`faults/erasure/edited_post_keeps_its_old_text.py` passes.
