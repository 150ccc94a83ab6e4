# A rebalance's copy that had no disk held up `nodes restart`

## Found by

A model, by reading.

## How it showed

In the simulation, a rebalance gave copies to a row node with a full disk. Their shards were `blocked`, and the node never became ready. `nodes restart` waits for every node to be ready, though the runbook says that it does not wait for such a copy.

## Cause

A node's readiness counted a rebalance's new copy like one that gateways read.

## Fix

The plan lists a shard's new copies after its seated ones. A new one that lacks room does not count against its node's readiness. A seated copy that lacks room still does.

## Test

`ChangingMachinesTest.aNewCopyThatLacksDiskLeavesItsNodeReadyAndASeatedOneDoesNot`.
