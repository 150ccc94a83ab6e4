# A store that stands still gets all writes refused

## Found by

An independent test of stress and guards, by a model.

## How it showed

An app saved about 100 single posts a second. One of two list nodes lost its route to the log, and still reached control. From then on, each write waited 6 s and got 429. The same happened to one partition's actors while all replicas of another partition were down.

## Cause

Flow control took the lag of any copy that reports for load. A window opens only when the lag falls, which that of a stuck copy never does. Bulk writes went by the same lag.

## Fix

A copy that has had cuts to apply and has applied none for 4 s stands still. Its lag is then excused, and stays so while it gains half a second each second. Live writes go by the other copies' lag. Meanwhile they keep to the sized peak, and bulk writes to about one small slice a second, because control cannot tell a stuck copy from one in a very dear step.

Two simpler fixes were not taken. Leaving the copy out of `lag_ms` would hide the fault from operators and from the move's checks. A cap on the lag would let a surge run on while stores that do work fall ever further behind.

Writes may wait up to about 4 s when a standstill begins. Control says that the lag is excused by a new value of an old field, which a gateway of 0.9.0 ignores.

## Test

Two cases in `SlowShardTest`, and `WriteFlowTest.aLagThatControlExcusesHoldsNobody`. The scripts are `faults/stores/one_stuck_list_node_refuses_all_writes.py` and `faults/replicas/one_partitions_outage_refuses_all_writes.py`.
