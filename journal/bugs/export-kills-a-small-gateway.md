# One export ended a small gateway

## Found by

An independent test of backups, by a model.

## How it showed

With `--memory-gb 2`, an export of 250,000 likes ended a gateway for want of heap, and its retry ended the other.

## Cause

A range of 4 MiB became JSON in one piece, which took about 50 MB.

## Fix

A range is written in chunks of 256 KiB, each when the client has taken the last.

## Test

`ExportChunksTest` fails on 199fe28. `faults/importing/export_kills_a_small_gateway.py` passes.
