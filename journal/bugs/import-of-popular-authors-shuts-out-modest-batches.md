# An import of popular authors shuts out modest batches

The [flow control of 0.9.0](../flow-control.md) replaced the code that this page describes, and its script has passed since. The rest of the page is from before that.

## Found by

An independent test of the Java client, import and certificates, by a model.

## How it showed

In a partition, an import sorted by popular author ran beside another caller, whose batches of 1,500 check-ins got 429 after 8 s. With the authors taking turns they took 4 s.

## Cause

`BulkWriter` shares out turns, and not time. A slice with a popular author's run takes up to 2 s of the pace, and any other 0.1 s.

## Fix

None at the time. Nothing is lost, and a batch that is sent again goes on from where it stopped. Two tries were not kept.

1. A long slice counted as many turns of the oldest or of the smallest write. On a simulated gateway, a batch that costs 1.5 s still took 6.9 s. An import that is alone also takes the smallest's turns, and a batch that came later paid for them.
2. After a run's slice, the writes with no run next got as much of the pace as it had taken. That passed on the simulated gateway. On a real cluster the batches took 7.1, 6.3 and 2.7 s, and one still got 429, with 1,200 of 1,500 saved against 375 to 825 before.

Why the second fell short was not found. One guess: a batch loses its time whenever its last slice is still on its way to the log as the next turn comes. Shorter runs would bring back [a full list node](weighted-import-fills-a-list-node.md).

## Test

`faults/overload/import_of_popular_authors_shuts_out_modest_batches.py`.
