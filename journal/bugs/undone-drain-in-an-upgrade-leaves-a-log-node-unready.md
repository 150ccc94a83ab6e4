# In an upgrade, an undone drain left a log node unready

## Found by

An independent test of [the fix for given logs](refill-deletes-a-given-log-that-is-the-last-copy.md), by a model, before that was released.

## How it showed

An upgraded node was drained beside leaders of 0.9.0. After `drain --undo`, it stayed unready until it was restarted.

## Cause

The node compared its given log with the leader's, which refuses that call. It asked without end, and opened no replica on the folder meanwhile.

## Fix

The comparison ends when the partition is due on the node again. That costs nothing. A drain still clears its folders away only once their leaders are upgraded.

## Test

`StrandedLogsTest.aDrainIsUndoneWhileTheGivenLogIsStillBeingCompared`. The test on real processes needs a build of 0.9.0, and is not kept as a script.
