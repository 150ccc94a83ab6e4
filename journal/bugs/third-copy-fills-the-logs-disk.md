# A move's third copy filled the log's disk

## Found by

An independent test of the move, by a model, on real processes.

## How it showed

All nodes shared a disk with room for two row copies and the log's 512 MiB, but not for three. The shards cut over on two copies, the third took the disk down to 9 MiB, and every write got 503 `disk_full`.

## Cause

The log's reserve held only for shards that the list store served. After the cutover a copy counted as serving, although it was unverified and answered nothing. The same went for a copy that was built again or added by a rebalance. Five classes each made that decision for themselves, and borrowed files were not guarded at all.

## Fix

`LogReserve` is the node's one ledger. It ranks each row copy by whether it answers reads, and every write of a replay, a saved fetch, a borrowed file or a relay goes through it. A shard whose copy waits for room is `blocked`, and its `detail` says for whom the space is kept. See [one owner of the disk](../one-owner-of-a-row-nodes-disk.md).

## Cost

Beside a log node, a lost or added copy now needs 512 MiB more than its size, also if the two nodes have separate disks.

## Test

`SharedDiskTest.aThirdCopyLeavesTheLogItsRoomAndSaysSo` and `aThirdCopyMakesWayForTheLogUntilItIsVerified`, `TroubledMoveTest`, and the script `third_copy_fills_the_logs_disk`.
