# Control crashed when its cluster file lacked a row node

## Found by

An independent test of the operator's tools, by a model, on real processes.

## How it showed

A control node was down while a row node was added. It returned with its old file and took the lead. `migrate plan` and `migrate start` each ended it with an `IndexOutOfBoundsException`.

## Cause

The forecast looked up the cores of every node that holds a copy.

## Fix

It counts one core for a node that the file lacks. The name of the node that holds the pace back was looked up in the same way, and is now its number. `nodes list` no longer trusts a status that has such numbers.

## Test

`ForecastTest.aLeaderWhoseClusterFileLacksARowNodeStillPlans`, which throws on 199fe28. `faults/operations/control_crashes_on_a_row_node_it_lacks.py` passes.
