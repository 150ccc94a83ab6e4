# A refill brought purged texts back

## Found by

An independent test of erasure, by a model.

## How it showed

No file had the texts after a purge. The west was then refilled, and all its logs and exports had them again.

## Cause

Erasure rewrote only files. The east served the refill from its recent entries in memory, and the refilled side had no orders.

## Fix

A pass now replaces those entries with erased copies, after the local files. The refilled side also [takes the other's orders](erasure-orders-are-lost-with-a-replica.md), so it is not done until it has searched its own files.

## Test

`ErasureProceduresTest.aRefillBringsNoErasedTextBack`, and `faults/erasure/refill_brings_purged_texts_back.py`.
