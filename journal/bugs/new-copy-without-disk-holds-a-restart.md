# A rebalance's copy that had no disk held up `nodes restart`

## Found by

A model, by reading.

## How it showed

In the simulation, a rebalance gave copies to a row node with a full disk. Their shards were `blocked`, and the node never became ready. `nodes restart` waits for every node to be ready, though the runbook says that it does not wait for such a copy.

## Cause

A node's readiness counted a rebalance's new copy like one that gateways read.

## Fix

The plan lists a shard's new copies after its seated ones. A new one that lacks room does not count against its node's readiness. A seated copy that lacks room still does.

## What is left

When a content shard gains a copy, control seats it at once, and nothing tells it from a seated copy that is being rebuilt. So its node is not ready while it lacks room. A fix needs control to record which seats are new.
`AddedCopyTest` shows it, and is expected to fail.

## Test

`ChangingMachinesTest.aNewCopyThatLacksDiskLeavesItsNodeReadyAndASeatedOneDoesNot`.
