# A replaced data center goes on while it reaches none of the other side's control nodes

## Found by

An independent test of the unreleased fixes for 0.9.2, by a model.

## How it showed

All of the west's machines were replaced in a partition. The old ones then reached the east's gateway and log nodes, but not its control nodes. They went on acknowledging writes that neither the east nor the new west showed.

## Cause

`Fence.mayBeOnAnIsland` greeted the remaining nodes only while one of the node's own control nodes was silent. A data center that was replaced whole has all three.

## Fix

A node greets the remaining nodes in turn whenever all of the other side's control nodes are silent. In a partition, that costs each gateway, log node and control node about two more calls a second.

## Test

`faults/refill/replaced_data_center_that_reaches_no_control_goes_on.py`, and `ReplacedMachineTest.aReplacedDataCenterStopsThoughItReachesNoControlNodeAbroad`.
