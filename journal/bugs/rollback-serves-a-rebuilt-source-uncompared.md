# A rollback served a rebuilt source uncompared

## Found by

An independent test of second moves, by a model.

## How it showed

After a second move's cutover, the source's nodes lost their folders, and replayed the log over a link that changed a text. A rollback handed them the reads within 2 s, and freed the target's right copies.

## Cause

The rebuilt copies verified each other, and the target's record still said that it had matched the source.

## Fix

When a source shard's verdict passes no copy that was trusted before, the same record clears that match for all target shards, and restarts any comparison that is under way.
The stores are then compared at once, and a rollback, a retreat and `finish` wait for that. It costs one verification of both stores. Clearing the match whenever a source shard has no sound copy was not enough, since two rebuilt copies can outvote the last sound one.

The target had the same gap. A shard whose copies were all rebuilt was verified alone, to end its outage sooner, and met the source only afterwards.
It now waits for that comparison, unless the move is paused, the source is lost or another shard cannot take part. Its outage is longer by the digests of both stores, which then run unthrottled. [A later fix](rebuilt-shard-serves-beside-an-unasked-witness.md) covers the pause.

## Test

`SecondMoveTest.aTargetThatLosesItsDisksIsComparedWithTheSourceBeforeItServes`, `SecondMoveTest.aSourceThatLosesItsDisksAfterTheCutoverIsComparedBeforeItServes`, and `faults/reshard/rollback_serves_a_rebuilt_source_uncompared.py`.
