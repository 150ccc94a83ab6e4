# The smallest list node ran out of heap at every start

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A list node with a `heap_mb` of 64 or 72, which the file allows, served posts of 30 KB. After a restart it ended with `OutOfMemoryError`, every time.

## Cause

Its Java heap was a third of `heap_mb`. A replay asked every partition for a chunk of 4 MiB at once, and holds each chunk more than once while it is decoded.

## Fix

A step that is far behind fetches one partition at a time for each 32 MiB of heap, and at least two. That alone did not save a heap of 21 MiB, so a list node's Java heap is now 64 MiB at least. The difference comes on top of `heap_mb`, since taking it from the room could overfill a node at its upgrade.

## Test

`SmallNodesTest` fails on 0.4.0. `faults/stores/smallest_list_node_ends.py` failed with only the first change, and passes with both.
