# A follower that fell behind stayed out until the load ended

## Found by

A reading of [the measurements of the Raft library](../raft-library.md), by a model.

## How it showed

Under writes as fast as the leader could take them, a follower that had left Raft came back only afterwards. The group had no spare member meanwhile.

## Cause

It copied 2 MiB for each round trip and sync, which is what the leader commits for each. So the gap never closed.

## Fix

A copy takes up to 8 MiB at a time, within 1/32 of the heap. A follower now gains on the leader although its round trips and syncs take up to four times as long. One whose disk cannot take the load's bytes at all still stays out, and now raises `FeedshiftRaftGroupShort`. Slowing the leader for it would let one bad disk set the whole group's pace.

I first used the large batch for archived entries too, which overran the peer's limit on its local disk.

## Test

`SlowMembersTest.aFollowerThatFellBehindCatchesUpUnderLoad`, which fails with batches of 2 MiB.
