# A refilled side gave a `top` of over 10 KB

## Found by

An independent test of the read path, by a model.

## How it showed

Just after a refill, the `top` of a feed with one post for each of 990 days took 10,590 bytes.

## Cause

A refilled side does not know since when it was behind, so for 150 s all of history is recent. A `top` was bounded by its count of marks, but marks that lie far apart take more bytes.

## Fix

A `top` that would pass 10 KB is treated like one with too many marks: it goes by the clock, and its chain gets one 410. Smaller ones still mark the feed's whole history in those 150 s.

## Test

`RefreshAcrossRefillTest.aRefilledSidesTopKeepsToItsSize`, and the script `refilled_side_gives_tops_over_ten_kb`.
