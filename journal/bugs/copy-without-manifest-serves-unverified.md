# A row copy that lost its manifest served unverified

## Found by

An independent test of verification, by a model.

## How it showed

A shard's manifest was removed, and the node rebuilt the shard over a faulty link. It served wrong pages, with no verification.

## Cause

The mark of a passed verification was removed only if the shard's whole folder was gone.

## Fix

The mark goes whenever the opened store is empty. That alone barred a lone copy that was killed before its first flush, which `FoundFaultsTest` caught. So a copy is now saved as soon as it passes, and the copy of an empty log saves its position too.

## Test

`RowStorageTest.aShardThatLostItsManifestIsNoLongerVerified` fails on 0.4.0. `faults/stores/copy_without_manifest_serves_unverified.py` passes.
