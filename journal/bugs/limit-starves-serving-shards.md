# The operator's limit slowed the merges of shards that served

## Found by

An independent test of the move, by a model.

## How it showed

With `limit 1` and a backfill under way, a finished shard piled up over 64 files, and its reads took seconds or got 503.

## Cause

Every row store's flushes and compactions used the backfill's pacer. They also queued for the same threads as its resting builders.

## Fix

A serving copy's upkeep is not paced. While one of its tasks waits for a thread, paced work does not rest, so a backfill can briefly exceed its limit.

## Test

Two cases of `UpkeepPaceTest` fail on 0.4.0, the second with a plain queue in the place of the new call. `faults/move/limit_starves_serving_shards.py` passes.
