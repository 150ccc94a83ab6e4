# An import of long edits in a partition failed the other side's reads

## Found by

An independent test of the core, by a model.

## How it showed

Edits of 4 KB were imported during 30 s apart. After the heal the other side needed far more than its 10 s, and refused all reads meanwhile.

## Cause

A long event counted as one more unit of its kind for each KiB. So a KiB of an edit was priced as a like, at 4 µs, and a KiB of a post at 100.
A partition learns no prices, and let through about all the bytes that the mirror can carry with the link up.

## Fix

A text now costs as much in an edit as in a post: 25 light units for each KiB past the first 64 bytes. Pricing every edit as a post was the other choice, but it would have slowed short ones, and weighed them by their authors' followers.

Cost: in a partition, long edits go up to 25 times slower. With the link up their import starts as slowly as one of long posts, and a live edit of over 5 KiB waits like a batch.

## Test

`WriteFlowTest.aTextIsPacedInAnEditAsInAPost`. In `faults/overload/import_of_edits_in_a_partition_fails_reads_abroad.py` the catch-up now takes 2.6 s.
