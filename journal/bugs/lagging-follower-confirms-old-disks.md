# A control replica that lagged confirmed the other side's old disks

## Found by

A sweep of the simulation's overlapping procedures, in seed 1000000000111 of their first version.

## How it showed

The east lost power, and the west started on old disks at the same time. The west served for half a second, took writes at offsets that it had used before,
and so stayed stopped when its newest disks returned. Scripted with a replica that is cut off from its leader, the west answered without a write that it had acknowledged,
for as long as it heard only that replica.

## Cause

A side that restarts as a whole serves once the other side's control has no cut with more of its events. Any current replica's word counted.
But a follower's cuts are as old as its last news of a commit, and after a power loss they are older than what the group has served.

## Fix

An introduction says whether its replica follows, and only a leader's confirms disks. A follower's can still stop a side. In the same way only a leader's word that a refill is new ends an abandonment, which has no scripted test.
That adds up to two round trips to the start of a whole data center. If its leader cannot reach the other side's leader, it waits, or needs `vouch`.

The introduction gained a last field. Earlier releases do not send it, so their followers count as before until they are upgraded.
A leader that was frozen and deposed can still answer from old cuts in the moment before it steps down.

## Test

`LaggingWitnessTest`.
