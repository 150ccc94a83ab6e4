# Copies that stood by stalled those that served

## Found by

An independent test of the move, by a model.

## How it showed

Four shards were finished and the rest held. With 500 MiB free on a disk that row and log nodes shared, every write got 429, and no `detail` named the disk.

## Cause

Copies that stand by may not flush into the log's reserve, so they fell behind. All live copies at one position shared a step, which started only if none was behind. A failed write also stopped the whole node for a second, and one standby copy denied scratch space to all.

## Fix

A step of serving copies leaves out the standby copies that are behind. The wait for the disk is each copy's own, and shows in its `detail`. Scratch space is guarded only for steps that serve nothing. A copy that cannot be opened no longer stops the others either.

## Test

`ServingFirstTest.heldCopiesThatMayNotFlushStopNoWriteAndSayWhy` fails on 0.4.0. `faults/move/held_copies_stall_moved_shards.py` passes.
