# `nodes restart` waited for a paused rebalance

## Found by

An independent test of the operator's tools, by a model.

## How it showed

With a rebalance paused, `nodes restart` waited for the new copies and restarted nothing.

## Cause

The first guess was that the paused copies stood still for ever. They did not stand still at all: on the row store a pause spared every copy, so as not to stop a repair. The status said `the rebalance is paused` while the new copies replayed, for as long as the log's size and
`migrate limit` made it last. Their nodes were not ready meanwhile, and the command took each for a copy that serves.

## Fix

A pause stops a rebalance's new copies, unless a copy of that shard that gateways read needs a verification too. A paused copy does not make its node unready. The command waits for a row copy only if gateways read it, or if it is on its way.

It also no longer waits for a copy that serves nothing while its shard is `blocked`, as a backfill without disk space is. A new copy that lacks disk space still leaves its node unready, and the command names it when its time is over.

No message has changed. A row node of an earlier release goes on with its replay.

## Test

`ChangingMachinesTest.aPauseStopsTheNewCopiesOfARebalanceButNoRepair` and `NodeCopiesTest.aCopyThatIsNotReadIsNotWaitedForWhileItIsPausedOrBlocked` fail without the fix.
`faults/operations/restart_waits_for_a_paused_rebalance.py` fails on 0.5.0 because the copies go on. Its log is too short to make the restart time out, and a wait with no end was not shown again.
