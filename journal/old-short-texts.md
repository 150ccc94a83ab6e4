# Old short texts cannot be erased in place, so the cure is a new cluster

Current.

## The problem

An event is erased in place. It keeps its length, its CRC-32C and its content hash, which takes 12 bytes. Releases before 0.9.2 could save a post with long ids and a text of up to 7 bytes without that room.
A purge leaves such a text in the log, and says so. [The bug's entry](bugs/purge-leaves-a-short-text.md) has the earlier attempts. This one asked again whether erasing in place is possible, and failed too.

## Why the same length cannot work

A check-in with a text of t bytes has 280 + 8t bits. With 63-bit ids, its ids, time, type and rating need about 234 bits, and cannot be compressed, since the app chooses them. The hash and the CRC need 96 more.
That is 330 bits, so only t = 7 fits. Below that, a form can hold the hash only as something from which a reader computes it, and to compute it is to find the text.
Such a form was built for 0.9.3 and taken back, because a node that works out a text at each read has not erased it.

## What was tried

`InPlaceTrial`, last in 76b55f4a, tried 10,000 random posts for each width of ids and each size of text. In each group, either all posts could be erased or none.

| ids of | texts that today's form erases | with a head that wastes no bit | if the event may grow |
| --- | --- | --- | --- |
| 53 bits | from 6 bytes | from 3 bytes | all |
| 56 bits | from 6 bytes | from 4 bytes | all |
| 61 bits | none | from 6 bytes | all |
| 63 bits | none | 7 bytes | all |

**A tighter head** leaves the cases that matter most, such as a PIN beside ids from a Snowflake generator. One such text keeps a purge from ending, so a new permanent format would end the bug for hardly any cluster. The trial only counted its bits.

**A longer event** works for the event itself. Today's erased form, with four bytes that restore the CRC, keeps the hash and the stream's checksum in every case. The rest of this paragraph comes from reading, and was not built.
The Raft record around the event would grow too. Its length is in its header's checksum, which is in the key of its archived segment. A repair fits a peer's records into a gap by their sizes, all replicas cut segments at the same sizes, and an old disk's catalog names each object's size.
Replicas erase at different times, so all of those would differ between replicas, and between a disk and the archive. That is a new format for the log, with two lengths for each record.

Three more designs were thought through, and not built.

| design | why not |
| --- | --- |
| Keep the hashes in a table beside the log, and restore them when an entry is read | The table would be irreplaceable data outside Raft. An emptied replica needs it before it reads the first entry, a set-aside log needs its own, and old disks put back beside an erased archive would have none |
| Give such events another hash, made of the head and the CRC | Identity indexes, post directories, the view of totals and earlier exports hold the old hash. A resend, a twin in a refill or a lagging copy would meet both, and count the post twice or never hide it. That trades a kept text for wrong answers |
| Let the mirror send the longer form, and refill each side from the other | It needs no new record format, since a refill makes new entries. But it takes two refills by an operator, does nothing for a lone side, and needs another form for posts that are deleted later |

## The decision

The supported cure is to export, and import into a new cluster, which pads every short text. docs/erasure.md has the steps. The script `new_cluster_from_an_export_keeps_old_short_texts` runs them on a log of 0.9.0 with texts of 1 to 7 bytes.
The new cluster has the same events, its purge ends, no file holds a text, and each resend is a duplicate, also for posts that are deleted only there.

This is no proof that nothing can do better, so the case stays a known issue, and `purge_leaves_short_texts_of_an_earlier_release` stays an expected failure.
Little is hidden either way. The hash and the CRC that every erased event keeps give such a text away to anyone who tests guesses.

## One case was no text at all

A review with `"text": ""` lacks room too, and was reported as a text that stays, so that no purge ended. A pass now notes only events whose text or URL has a byte.
The script is `one_empty_review_from_before_the_upgrade_fails_every_purge`.
