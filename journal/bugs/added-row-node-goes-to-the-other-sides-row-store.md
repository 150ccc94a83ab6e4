# An added row node went to the other side's row store

## Found by

An independent test of pairs of procedures, by a model.

## How it showed

The east finished a second move, and the west gave its target up. `nodes add` then refused a western row node, since the west would have too few.

## Cause

The command chose the newest row store that either side used.

## Fix

It chooses the newest one of the node's own side. So does `reshard`, when it counts a local cluster's row nodes.

## Test

`RowStoreChangesTest.aRowNodeJoinsTheStoreThatItsOwnDataCenterUses`, and `faults/reshard/added_row_node_goes_to_the_other_sides_row_store.py`.
