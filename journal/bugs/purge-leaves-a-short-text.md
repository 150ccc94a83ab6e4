# A purge left texts of up to 8 bytes in the log

## Found by

A review of the documents against the contract, by a model. It was a known issue.

## How it showed

After a purge, the log's files and the archive still had a deleted text such as a PIN or a name.

## Cause

An event is erased in place, and keeps its length, its CRC and its content hash. That takes 12 bytes, which such a text does not have.

## Fix

The room now comes from the event's other fields, which are packed into fewer bits (`PackedHead`). That works for events of every release: for every edit, every text of 8 bytes, and every post with at most one id of 2^32 or more. The log pads a new event with zeros if even that would not do.

Earlier releases can read neither form. So the log erases and pads only once every node of both data centers has said that it can, no purge is done before that, and the data folder's label has version 5. Each append scans its events once more.

**Not fixed:** a post from before the upgrade keeps a text of up to 7 bytes if its ids are too long to pack. Three other ways were thought through, and dropped:

- A shorter hash would make copies differ, since the identity index, the post directory and the view of totals store the whole one.
- A longer event would change every checksum after it, on six replicas and in every copy of a shard.
- A form from which a node could work the hash out again would only be the text in disguise.

An independent test of the fix, by a model, showed the same in a new cluster that takes posts before all its nodes have started. Padding from the first event is not safe yet, since nothing keeps a node of 0.9.0 out of such a cluster, and it would misread those events. A cluster file that 0.9.0 refuses would allow it.

The hash and the CRC that stay have more bits than such a text. So someone with the files can still find it by a search, whatever the form, and the documents say so.

## Test

`ErasedTextTest.aShortTextGoesTooWhateverItsIds`, the two tests of short texts in `ErasureProceduresTest`, and `faults/purge_leaves_a_short_text.py`.
