# One bad sector kept a row node from starting

## Found by

An independent test of the stores, by a model.

## How it showed

With a read error in the last sector of one row file, a restarted node logged `waiting for the disk` and never became ready.

## Cause

While a store was opened, a failed read came out as `UncheckedIOException`, which the node takes for a full disk.

## Fix

A failed read of a row file's ends, or of any small file such as a manifest, is `DamagedData`. The shard is then replayed, and so is a log node's post directory. A failure to open a file is still waited out, since it says nothing about the content.

## Test

`RowStorageTest.aShardWithABadSectorStartsEmpty` fails on 0.4.0, for the manifest and for a row file. `faults/stores/bad_sector_stops_row_node.py` passes.
