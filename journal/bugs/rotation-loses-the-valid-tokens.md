# An interrupted `tokens rotate` lost the valid tokens

## Found by

A reading of the code during an independent test of the operator's tools, by a model.

## How it showed

If the cluster file could not be written, `FILE.tokens` already had tokens that no gateway knew, and the only copy of the valid app token was gone.

## Cause

The tokens were written first. The other order would lose the new ones instead.

## Fix

The new tokens wait in `FILE.next.tokens` until the cluster file has their hashes. `rotate` and `retire` finish an interrupted rotation. A `FILE.tokens` that is a link was also replaced by a plain file, which left the real one stale. Private files are now written through links.

## Test

`OperationsTest.anInterruptedRotationLosesNoToken` and `aRotationWritesThroughALink`.
