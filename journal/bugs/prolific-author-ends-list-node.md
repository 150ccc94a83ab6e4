# One author's posts were held whole on the heap

## Found by

An independent test of the stores, by a model.

## How it showed

After 1.7 million check-ins by one actor, the list node ended with `OutOfMemoryError` at every start.

## Cause

In the table of a step's posts, an author's head comes first and holds their count. `PostTableBuilder` collected all of an author's posts to learn it.

## Fix

Slots go to the scratch file as they are sorted, and the head is filled in afterwards. That costs one small write for each megabyte.

## Test

`LopsidedDataTest.oneAuthorsPostsReachTheDiskAsTheyAreSorted` fails on 0.4.0. `faults/stores/prolific_author_ends_list_node.py` passes.
