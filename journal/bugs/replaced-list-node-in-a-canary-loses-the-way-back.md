# A list node that restarted in a partial move lost the way back

## Found by

An independent test of the operator's tools, by a model.

## How it showed

All copies took 79% of a list node, and half of the shards were cut over. The node started on an empty folder. Its serving copies grew from 41% to 72%, a moved shard's copy was given up, and the rollback never ended. In the simulation, such a node came back 95% full, also without views or with its folder.

## Cause

A replay writes entries where live steps wrote references, within a share of the free room. The serving copies shared that room among themselves alone.

## Fix

They now leave room for the moved shards' copies, and share what is free with them (`WayBack`). A serving copy is still sure of its former size. Nothing is left free if the moved shards' copies cannot fit anyway.

An empty folder has no former sizes, so a moved shard's views and content are taken to be as large as those of the serving shards. If no shard of that kind serves, nothing is left for them. Such a node may also write references where it had entries, if it had given up the way back before.

## Test

`HoldsAgainTest.aRestartInAPartialMoveKeepsTheWayBack` and `faults/move/replaced_list_node_in_a_canary_loses_the_way_back.py`.
