# A list node never returned after an import of blocks

## Found by

An independent test of what reads answer, by a model.

## How it showed

After an import of 150,000 blocks, a restarted list node with 64 shards never finished its replay, and logged nothing. Row nodes that met the same events ran out of heap.

## Cause

A block's two marks go to every shard with feeds. A chunk was 4 MiB of events, so it derived to 1 MB for each shard. The answer passed 64 MiB and was refused, and the node asked for the same chunk for ever.

## Fix

The marks travel once, among the headers, and a store node sorts them once for all its shards. That holds for live cuts, replays, hot sets and the events that relays derive.
Until the cluster has version 0.13.0, a chunk ends instead once its marks for all shards are as large as a chunk. Callers of any release take that.
A store node logs a call that fails, and asks for a shorter range, so it also gets past such blocks while the log still runs 0.12.0.

## Cost

There is a new kind of header. During an upgrade, a run of blocks takes more calls, one after another: one for each 8,192 blocks with 64 shards, and for each 128 with 4,096. Every feed shard still stores the whole filter.

## Test

`LopsidedHistoriesTest.aBlocksMarksAreSentOnceOrElseEndTheirChunk`, `LogClientTest.aRangeWhoseAnswerIsTooLargeIsAskedForInPart`, and the script `list_node_never_returns_after_an_import_of_blocks`.
