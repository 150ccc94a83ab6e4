# One write of hides of long posts emptied serving list copies

## Found by

An independent test of unusual data, by a model. Another such test then showed the same with short edits of long comments.

## How it showed

The list store was 79% full, mostly with 7,000 reviews of 30 KB. One write hid them. Both data centers emptied copies that served, and refused all writes until those were replayed.

## Cause

An append adds a change to its cell, and so wrote each text anew. The old one stays as garbage while its version is read. A build makes sure of room for its own bytes, but these were a thousand times as many.
An append cannot wait, and the overflow did not grow while garbage was counted. So the append ran out of pages, which breaks a store. The cells of the filter of blocks grow in the same way.

## Fix

A sum that is more than 40 bytes longer than what it adds needs room to spare. Without that, the change stays a block of its own, readers add it to the one before it, and the compactor makes the sum later. Rows have always been joined by that rule.
A delete's sum is short, so it is never put off. An append that finds no page at all now takes the disk, whatever the garbage.

| option | why it was or was not taken |
| --- | --- |
| Only let the overflow grow | It does nothing for a node whose disk or overflow is full, and it moves texts to the disk for good |
| Have the build count what it will rewrite, and wait for that room | One cut can rewrite more than all free pages, and the version before it must stay readable. It would wait for ever |
| Keep a takedown in a cell of its own | It changes both stores' format, and leaves edits and the filter as they were |
| Share the text's pieces between the two versions | Texts under 4 KiB have no pieces |
| **Put the sum off** | Taken. It covers every table, and no format changes |

A first version let the compactor make those sums only while half of the reserve was free. A large step of edits could then have kept its replaced texts, and so the store full, for good. It now has the same floor as its other work.

## Cost

While pages are short, reading such a cell takes one more merge for each change that waits.

## Test

`CellSumsTest`. `ListRoomTest.oneWriteOfHidesOfLongPostsEmptiesNoCopy` fails without the fix, as does the script `takedown_of_long_posts_empties_list_copies`.
