# A gateway that started after a partition did not know of it

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

A gateway restarted just after a partition of 75 s. A chain of refreshes there missed a post that was under two minutes old without that time.

## Cause

Control kept only the last complete moment, and not the gaps before it. A gateway that was complete before control had answered assumed that there were none.

## Fix

Control keeps the times of the last 150 complete seconds, [as ages](one-wrong-clock-hides-how-far-behind.md), and a gateway counts none of its own before it has heard them. A cluster with one data center does this too.
A refilled side, whose control knows nothing, counts all the time before as behind. For its first 150 seconds, a chain on a feed with over 1,000 posts therefore gets a 410.

## Test

`RefreshTest.gatewaysThatStartAfterAPartitionKnowOfIt` misses the post on 199fe28. `faults/reads/restarted_gateway_forgets_time_behind.py` passes.
