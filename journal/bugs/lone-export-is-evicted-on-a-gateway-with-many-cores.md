# A gateway with many cores cut off its only export

## Found by

An independent test of clients and connectors, by a model.

## How it showed

With 8 cores and the default heap, every export of 250,000 likes ended after about 24,000.

## Cause

One chunk was larger than a loop's share of the connections' memory, so its connection was closed.

## Fix

That of [the export that ended a gateway](export-kills-a-small-gateway.md).

## Test

`ExportChunksTest` fails on 199fe28.
