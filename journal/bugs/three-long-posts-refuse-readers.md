# Three long reviews got a feed's readers 503

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

An idle cluster refused two thirds of 40 readers of a page of 110 KB.

## Cause

The gateway guessed that the posts which a first gather left out were as long as those it got, and reserved 1.3 MB for each reader. Its hint then charged any page of that feed.

## Fix

Nothing is guessed. A read reserves what it has and the one slice that it is fetching. A hint is a size that was really seen, and counts only for pages with the same start and at least that limit.

At first only a read whose turn had come took the hint, so really large pages were refused late. Now a new hint is charged to all that wait.

## Test

`ReadLimitsTest.aFewLongPostsOnTopDoNotMakeAPageLarge` fails on 199fe28. `faults/overload/three_long_posts_refuse_readers.py` passes.
