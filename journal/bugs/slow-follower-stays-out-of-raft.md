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

## Why a disk that is too slow must stay out

A member counts toward a majority only for what it has synced. If its disk takes fewer bytes a second than the writes bring, its backlog grows without bound, whatever the protocol. It could keep up only if one of these gave way:

- **The writes slow down to its pace.** One bad disk then gives every app 429, and costs more than a dead node.
- **It counts without having the entries.** A saved event is then on one disk, against the first promise.
- **It votes without the entries, as a witness.** The leader's loss then leaves one copy, and the next write has no second disk that keeps up.

So it is a limit of the hardware, like a node that is down. What the product owes is that the writes go on, that the node says it is out, and that it returns by itself.

## Test

`SlowMembersTest.aFollowerThatFellBehindCatchesUpUnderLoad`, which fails with batches of 2 MiB. `faults/replicas/slow_log_disk_costs_only_its_own_replica.py` checks those three things on real processes.
