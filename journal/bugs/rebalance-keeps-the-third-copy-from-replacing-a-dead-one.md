# After a rebalance, a dead row node stopped the move for good

## Found by

An independent test of the move, by a model, on real processes. The second case came from reading the code for the first.

## How it showed

A large move on one machine built two copies. A node was added with a rebalance, and then one of the two builders died. The shards stayed `backfilling` beside two idle row nodes, and were not `blocked`.

Likewise, a backfill that had lost two of its three row nodes for good never ended, although they were drained and replaced.

## Cause

No third copy was built while a shard's seats were unsettled, and a rebalance settles none before the shard is `ready`, which takes two copies.

## Fix

The third copy is built when one of the first two is held up, whatever the rebalance aims at. A shard that has fewer than two sound nodes on its way takes its new seats at once, unless that would free a sound copy.

## Cost

None.

## Test

`ThirdCopyTest.alsoIfARebalanceHasComeBetween` and `aRebalanceReplacesTwoDeadNodesInMidBackfill`, and the script `rebalance_keeps_the_third_copy_from_replacing_a_dead_one`.
