# `chaos` forbids a rival that was taken on old disks

This bug was in the checker.

## Found by

`chaos --seed 1469725491` at 8c849de. The same seed had passed at 7042ccb, since a seed does not fix the timing.

## How it showed

2,647 violations of six promises, all after a refill. The first were "accepted other content for a saved identity".

## Cause

Both sides had saved a content for one identity. The east then went back to disks from before that, was vouched for, and acknowledged a third content. Its refill kept that write, as it must.
`WriteCheck.isBarred` holds that a side never saves a rival of what it has acknowledged. So the checker explained the extra review by other events, and those guesses broke later reads.

## Fix

A first try lifted the bar for every write during a side's loss, and the same history then had no violation.
An independent check, by a model, agreed on the cause, but found the try less strict: it would also excuse a refill that forgets identities. So it was undone.
The history now records when the disks were copied and when they were vouched for (`Fault.OldDisks`). The bar is lifted only between the `vouch` and the end of the loss,
only on that side, and only where the content that it had acknowledged is newer than the disks. The simulation's disasters record the same times, since seed 500023 had met this too. A second independent check, by a model, found that as strict as before.

## Test

`CheckerTest.aRivalThatASideTookOnOldDisksStays` failed before. Four cases beside it show that the bar holds for what the disks have, before the `vouch`, after the loss and on the other side.
The same seed of `chaos` then went through a `vouch` and a refill, and broke no promise but that of prompt reads, on a starved machine. Whether it drew such a rival again is not known.
