# `chaos` forbids a rival that was taken on old disks

This bug is open. It is in the checker.

## Found by

`chaos --seed 1469725491` at 8c849de. The same seed had passed at 7042ccb, since a seed does not fix the timing.

## How it showed

2,647 violations of six promises, all after a refill. The first were "accepted other content for a saved identity".

## Cause

Both sides had saved a content for one identity. The east then went back to disks from before that, was vouched for, and acknowledged a third content. Its refill kept that write, as it must.
`WriteCheck.isBarred` holds that a side never saves a rival of what it has acknowledged. So the checker explained the extra review by other events, and those guesses broke later reads.

## Fix

None yet. A try lifted the bar for every write during a side's loss, and the same history then had no violation.
An independent check, by a model, agreed on the cause, but found the try less strict: it would also excuse a refill that forgets identities. So it was undone.
A strict fix lifts the bar only between the `vouch` and the refill, and only for rivals that are newer than the disks. The history does not record those times.

## Test

`CheckerTest.aRivalThatASideTookOnOldDisksStays` is expected to fail.
