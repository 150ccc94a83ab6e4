# A replica that trailed steadily held the other side back

## Found by

A reading of the mirror and of `RemoteCuts`, by a model.

## How it showed

In the simulation, a follower in the east heard from its leader ever later, up to 4 s. The west went on pulling from it, and was no longer fresh, although two sound replicas had everything.

## Cause

A source was left only if it failed, had no news, or said that it had more than it had sent. A late follower does none of these.

## Fix

Once a second, `SourceCheck` asks another replica how far it has got. A source that is not as far a second later is left for that one. The mirror and the pull of cuts both use it.
It costs one small call a second across the link for each partition, and one for control. No message changed.

## What is left

- A replica's copy and a store's replay stay with a source that is slow but steady, and a way that turns slow keeps the mirror until its window has arrived. See [transfers](../transfers.md#what-is-left).
- A small MTU on one of a leader's two links is not noticed. By reading, it costs what a dead follower does: commits pass by the other link, and the other side now leaves that follower. It has no test, since the simulation cannot lose packets by size.

## Test

`TrailingSourceTest` fails without the fix, for the log and for control.
