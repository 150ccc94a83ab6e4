# The first start's marker hid two lost logs

## Found by

An independent test of leads to lost data in release 0.4.0, by a model.

## How it showed

A group went on from a stale third replica, and a counter fell from 6 to 1.

## Cause

`new-cluster` and `refilled` stayed for good, and each counted as an operator's word for any empty log folder.

## Fix

A node notes each group that it joins, beside the log folders, and the mark is then spent for that group. A new mark clears the notes. Deleting the marker would not do for `refilled`, which also gives an empty folder its lineage.

## Test

`PutBackTest.theMarkOfAFirstStartOrRefillDoesNotHideTwoLostLogs`, which fails for both markers on 199fe28. `faults/replicas/old_marker_lets_a_group_go_on_without_two_logs.py` passes.
