# In a second move, a rebuilt shard served although the other store could have checked it

## Found by

A model that reviewed [the fix of 0.9.1](rollback-serves-a-rebuilt-source-uncompared.md).

## How it showed

All copies of a serving shard were rebuilt with one fault. They agreed with each other, and served. That happened to a source before the cutover, and to a target while the move was paused.
The source's case ended with the right target `failed`, and the wrong source still serving.

## Cause

The stores were compared only as a part of the target's verification. A pause holds that, and it counts only source copies that already serve.

## Fix

`RebuildCheck` withholds a verdict that would let a serving shard's new copies pass on their own word. It has every shard of both stores digest one cut, which needs no verification of theirs, and lets the verdict through if the sums agree.
If they differ, the shard is replayed again until they agree, or until the operator's `cutover` or `rollback` chooses a store.

The shard's outage is longer by two digests. Reads do not wait for a store that has no verified copy of some shard, or that has trailed for 10 s. No format changed.
A new leader of control compares again, but does not know of an earlier mismatch if the other store is down by then.

Making the barred copies count in the target's verification was considered first. A mismatch there ends the trust in the target's copies, which are the only witness.

## Test

Three cases of `SecondMoveTest` fail without the fix: `aSourceThatLosesItsDisksWhileItServesIsComparedWithTheTargetFirst`, `aTargetThatLosesItsDisksInAPauseIsComparedWithTheSourceFirst` and `aSourceThatKeepsDifferingWaitsForTheOperatorsChoice`. There is no script.
