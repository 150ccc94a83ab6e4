# A rebalance left a content shard with two copies

## Found by

An independent test of the operator's tools, by a model, on real processes.

## How it showed

Split shards were held at `ready`. Two row nodes were added and one drained, and `nodes rebalance --wait` exited with 0 though an added node had no copy. After a further drain, the content shard had two row copies.

## Cause

More row nodes give a content shard more seats, and those are seated at once. `Relocation` built and awaited only the nodes that were not seated yet. Only the upkeep of a moved shard filled an empty seat.
The next drain counted that seat as a copy. A moved shard had the same flaw while the added node was silent.

## Fix

- Empty seats are filled at `ready` too. That also mends a shard that an earlier release left so.
- No live copy loses its seat or is freed while a target node lacks a verified copy.
- A shard that has gained seats is `relocating` until they are filled, so `--wait` waits for them.

## Cost, and what remains

A drain now waits for a remaining node whose copy has missed its verification, and the shard's `detail` names it.

Only control's leader remembers that seats were gained, since the records' format is unchanged. If it changes during a rebalance that only adds seats, `--wait` may end before those copies are built. They are still built, and no copy is freed for them.

## Test

`SplitClusterTest.aRebalanceEndsOnlyOnceItsFurtherSeatsHaveCopies` and `aDrainDoesNotCountASeatThatHasNoCopyYet`, four of whose cases fail without the fix, and `faults/stores/rebalance_leaves_a_content_shard_with_two_copies.py`.
