# Builds that had begun did not give way to the shards of a lost list node

## Found by

A model, when `LostListNodeTest` failed with other seeds.

## How it showed

The lost shards' reads failed until the builds of other shards had ended.

## Cause

A step asked whether a copy was paused only before its build. A hurried copy then waited for a thread, and for the step's end.

## Fix

A step stops the running builds of its paused copies, unless all of its copies are paused. Such a build starts again later. Its changes are fetched again if the disk was too tight to keep them.
The same holds when an operator pauses only some shards.

## Test

`AdvancerTest.buildsThatHaveBegunGiveWayToAHurriedCopy`. There is no script.
