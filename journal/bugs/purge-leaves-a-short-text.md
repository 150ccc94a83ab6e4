[A later entry](../old-short-texts.md) has another attempt at the texts that stay, and the supported cure.

# A purge left texts of up to 8 bytes in the log

## Found by

A review of the documents against the specification, by a model. It was a known issue.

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

An independent test of the fix, by a model, showed the same in a new cluster that takes posts before all its nodes have started. Since 0.9.2, a new cluster's file has format 3, which earlier releases refuse, and its log pads from the first event.

Since 0.9.2, a pass also notes the authors of the texts that it has to leave (`KeptTexts`). The purge is then never `done`, and their posts go on counting as waiting. The last purge is repeated once after the upgrade, to find them.
A fourth form was weighed for those texts: no hash at all. The view of totals keys its cells by the hash, so a copy that lags would never hide the deleted post. And the CRC alone gives away a text of 4 bytes.

**The third form was built for 0.9.3, and taken back** before the release (846046ff). It kept the head, the CRC and as much of the hash as fits, and a log node found the rest of the hash by testing guesses. No file then held the text's bytes, and its script passed. But:

- An independent test, by a model, purged 60,000 such texts of 6 bytes. The search took 0.3 ms for each on every read, so no export ended any more, and a restarted list node took 17 s for 3 MB. The log had been rewritten, so that would have lasted.
- A second reader, a model, saw that one absent log node stopped a whole pass at the first such text, so that longer texts stayed too.
- A node that works the text out whenever it reads the event has not really erased it. A purge that says so is truer than one that says `done`.

Left to try is a file of hashes beside each segment. It would have to follow each event through repairs, the mirror, refills and the archive.

**No fix is possible for the hash.** The specification says that an erased line and its original are one event, and that no answer changes. So after an import of that line into any cluster, the original is a duplicate, and any other text gets 409.
That is a test of guesses, whatever the files hold, and 10,000 tries find a PIN. A secret key does not help, since an export must work in another cluster. Only a contract under which any content is a duplicate of an erased event would end it.

## Test

`ErasedTextTest.aShortTextGoesTooWhateverItsIds`, the two tests of short texts in `ErasureProceduresTest`, and `faults/erasure/purge_leaves_a_short_text.py`. For 0.9.2, `ShortTextsTest` and the script `purge_leaves_short_texts_in_a_new_cluster`.
The script `purge_leaves_short_texts_of_an_earlier_release` shows what is open, and is expected to fail.
