# A replaced list node left no room for its view

## Found by

An independent test of the optional views, by a model.

## How it showed

A list node that was three quarters full started with an empty folder. Its feeds took 78% of the room, its view never fitted, and every post got 503.

## Cause

A replay writes entries where live steps wrote references, as far as the room allows. Without its saved sizes the node counted the view as empty.

## Fix

A view cannot be made smaller, so the builds of feeds wait until the views that cuts need are built, or have failed. Their fetches still run side by side. It waits even if a size is saved, since that may be old after a `finish`.

The cost is that these builds no longer overlap in a list node's restart. Reads wait for both anyway.

## Test

`ViewRoomTest.aReplacedListNodeLeavesRoomForItsView`, and `faults/views/replaced_list_node_leaves_no_room_for_its_view.py`.
