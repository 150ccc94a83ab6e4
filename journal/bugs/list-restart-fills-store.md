# A restart overfilled a list node

## Found by

An independent test of the stores, by a model.

## How it showed

A node that was 75% full came back over 100%. Its reads failed, and both data centers refused writes.

## Cause

Live steps had written references for an import of popular posts, and the replay wrote entries. Its limit shared out the room and half the reserve, and guessed what the shard's other data took, with nothing for counters or indexes.

## Fix

A list replay writes its home feeds last, when it has measured all the rest. It measures what entries take as it writes them, and cuts the deliveries that are left by the room that is left. That room is the copy's former size, which the node keeps on disk, and a share of what is free [below 80%](../../docs/limits.md#list-nodes). With no former sizes, content shards are built first.

At first a copy that needed references aimed at its whole former size. It then grew by 1.7% of the room at each restart, since a build does not see the gaps between blocks. It now aims a 24th lower.

A first version granted every former size, even when their sum no longer fitted. An independent test of the move, by a model, showed a node that stayed down after its `heap_mb` was lowered, and a rollback that waited after other shards had grown. Such sizes are now scaled down, which `RebuildShareTest` covers.

A node that has lost its disk as well knows no former sizes. If it was over 80% full, it may come back with references that it did not have.

## Test

`HoldsAgainTest.aRestartLeavesRoomForWrites` fails on 0.4.0. Another case checks that ordinary feeds at 90% keep all their entries. `faults/stores/list_restart_fills_store.py` passes.
