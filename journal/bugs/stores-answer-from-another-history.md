# Stores answered from another history

## Found by

An independent test of restores, by a model. The window of the hot sets was known from [an earlier fix](hot-set-shows-an-abandoned-history.md).

## How it showed

A side's log and control disks were put back, or its newest disks returned, while its row nodes kept running. For about six seconds those nodes answered with a deleted post, and without saved ones.
A hot set that filled in that time kept the wrong values.

## Cause

A read named only a cut's number and an epoch, and control gives both out again after its disks change. Every guard worked beside the reads, and let them pass until it had a verdict.
A node in doubt waited six seconds before it restarted. A starting log replica had the stores compare, but took a timeout for an answer and left out drained nodes. A copy that was ahead of the log never got a verdict.

## Fix

The read itself now says which events it means, by the gateway's era and a fingerprint of the cut's positions. A copy answers only if it has those positions under that number, and the log has confirmed its checksums
since that era began. That comparison never gives up, and needs no word from control. The later cuts at which a feed's row is said to hold have fingerprints too.
A read during which the era changes starts again. A hot set takes only answers that were proved in its own era, and is emptied if the log does not answer its comparison.

| option | verdict |
| --- | --- |
| Refuse reads while the node is in doubt | A node that cannot reach control never doubts |
| Send only the positions | Two histories can be equally long |
| Put the log's checksums in each cut | It is exact, but changes control's records and makes each several times as large |

A read's call grows by about 20 bytes. Each copy asks each log partition once in an era, and the first reads of an era can wait about 0.1 s for that. No format changed. Nodes of 0.9.0 skip the fields, so the proof holds once an upgrade is complete.

## Test

`ChangedLogTest.aStoreThatCannotProveItsHistoryAnswersNothing` and `ReadServiceTest.aCutWithTheSameNumberAndOtherPositionsIsNotAnswered`. On real processes:
`faults/old_disks/row_nodes_answer_a_reused_cut_number_after_a_restore.py`, `faults/refill/row_nodes_answer_from_a_longer_abandoned_history.py` and `faults/refill/draining_row_node_answers_from_an_abandoned_history.py`.

The new calls changed the simulation's draws, and `LostListNodeTest` failed. It also failed with 4 of 20 other seeds without them, whenever all builds had begun before the loss. It now holds two row nodes back until then.
It passed with 12 of 12 seeds, and failed with all 12 when plans let no build give way.
