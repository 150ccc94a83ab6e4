# A small MTU on one of a leader's links is not noticed (open)

## Found by

A review of the known limits, by a model.

## How it showed

The leader stays, though large messages do not reach one follower.

## Cause

`PathWatch` is content with an answer from either peer.

## Fix

There is none yet. A count for each peer would not do: one machine with a wrong MTU would then mark all three members as blocked, which undoes [the earlier fix](one-small-mtu-stops-a-data-center.md). Members would have to compare their numbers of sound links.

## Test

`aLeaderThatLosesThemOnOneLinkHandsOverToTheThirdMember` in `BlockedLeaderTest` is expected to fail.
