# A row node that caught up after a pause ran out of heap

## Found by

An independent test of the stores, by a model.

## How it showed

A serving row node was paused during an import of 100,000 follows, and ended with `OutOfMemoryError` when it went on.

## Cause

The guess of a run's size counted no entries for follows, so all 16 runs were [built on the heap](canary-move-ends-row-nodes.md). Besides, a copy that catches up in several steps kept every version since its last cut, with memory runs that had long been flushed.

## Fix

Runs move to files as they grow. Each step also has the store forget the versions that lie between the copy's last cut and the newest, which nobody can read.

## Test

Both cases of `BoundedMemoryTest` fail on 0.4.0, the second without the new call. `faults/operations/paused_row_node_ends.py` passes.
