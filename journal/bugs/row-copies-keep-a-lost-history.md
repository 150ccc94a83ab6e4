# Row copies kept a history that a restored log had lost

## Found by

An independent test of leads to lost data in release 0.4.0, by a model.

## How it showed

Logs and control were restored under row nodes that kept their disks. The rows skipped new events and counted 5 likes as 9.

## Cause

A copy stored only its positions and a lineage, and went on from any cut that held those positions.

## Fix

Each range of changes names the streams' checksums at both ends, and a copy stores them with its positions. A step whose start differs frees the copy.

That misses a copy with other events at the very same positions. So a saved copy goes to no cut until the log has confirmed its checksums, and each node compares one partition a second while it runs.
A copy that is ahead of control's newest cut for 3 s is freed, since it would wait for ever.

Cost: about 40 bytes in each answer and 10 for each stream in a mark, a CRC of at most two entries for each stream of a range, and a call a second for each store node. The format's version stays, since earlier releases skip the field.
A stream of a copy from 0.4.0 has no checksum until its next event, and a log begun by 0.1.0 has none at all. For those only the last rule holds.

## Test

`PutBackTest.rowCopiesThatAreAheadOfARestoredLogAreRebuilt`, which fails for a shorter, an equal and a longer log on 199fe28. `faults/old_disks/row_copies_keep_a_lost_history.py` passes.

The planted bug that saves a position one step late now drops the checksums too. With them the product rebuilds the copy, and the test could not show that the checker finds a wrong answer.
