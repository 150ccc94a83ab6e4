# A replaced data center goes on while it reaches none of the other side's control nodes

## Found by

An independent test of the unreleased fixes for 0.9.2, by a model.

## How it showed

All of the west's machines were replaced in a partition. The old ones then reached the east's gateway and log nodes, but not its control nodes. They went on acknowledging writes that neither the east nor the new west showed.

## Cause

`Fence.mayBeOnAnIsland` greets the remaining nodes only while one of the node's own control nodes is silent. A data center that was replaced whole has all three.

## Fix

It is open, and no fix was tried. Greeting all nodes whenever the other side's control is silent should mend it. That adds calls to every partition, and there was no time to test it before the release.

## Test

`faults/replaced_data_center_that_reaches_no_control_goes_on.py`, which `faults/open.txt` lists.
