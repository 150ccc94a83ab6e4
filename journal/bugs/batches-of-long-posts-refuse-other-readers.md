# Batches of long posts get other users' small pages refused

## Found by

An independent test of the gateway's read path, by a model.

## How it showed

While 600 callers each asked `GET /v1/posts` for 200 long posts, other users' pages of 12 KB got 503. Refreshes did the same harm, and plain pages of those posts did none.

## Cause

A gateway remembered the size of a large read only for a plain page. Any other read was admitted by the 300 KB of its first gather, and so took its memory from the reserve for reads of up to 1 MiB.

## Fix

Each read loop remembers the sizes of up to 8,192 long posts that it has fetched, which takes 96 KiB. Any kind of read is admitted by the posts at hand and the known sizes of those that it lacks.

A guess from the posts at hand was not taken, since a few long posts on top would then make an ordinary page count as large. So a read of long posts that nobody has lately fetched still starts in the reserve. To end that, the stores would have to tell the sizes of the posts that they leave out.

## Test

`ReadLimitsTest.batchesOfLongPostsLeaveTheReserveToSmallReads`, and `faults/overload/batches_of_long_posts_refuse_other_readers.py`.
