# A damaged copy on a disk that refused deletes ended its node

## Found by

A model, by reading.

## How it showed

In a test of the module, discarding such a copy threw on the store's loop, where nothing catches that.

## Cause

Freeing a copy assumed that its files could be deleted. Where the failure was caught, the same files were opened again as soon as the plan wanted the shard.

## Fix

The node remembers which shards it has yet to delete, tries again at each tick, and opens none of them before that has worked. Its other copies go on.

## Test

`RowStorageTest.aDamagedCopyIsNotOpenedAgainWhileItsDiskRefusesDeletes`. There is no script.
