# Heavy live writes in a partition fail the other side's reads (partly fixed)

## Found by

The full-scale runs in [catching up](../catching-up.md), and then a script on one machine, by a model.

## How it showed

On four cores, the east took 959,300 follows in small requests during 55 s apart. The west needed 25 s where 10 are promised, and refused reads for 15 s. No answer was wrong.

## Cause

Only bulk writes are slowed in a partition. Live writes that take more than about a sixth of the stores' time leave more work than fits in 10 s.

In a second run, 1,552,400 follows took 24 s, and the four cores were never under nine tenths busy or waiting for the disk. So no better schedule of the catch-up could have kept the 10 s.

## Fix

While the other side is away, `PartedBatches` gives a gateway's live batches the share of an import, besides twice their earlier rate. A batch past that waits for up to 1 s, so a caller that sends as fast as it is answered slows down.
Nothing is refused, and writes of up to five posts' work never wait.

It costs latency. A side cannot tell a cut link from the other's outage, so after a failover to a side that had few batches, they wait too once they pass 1,500 posts or 37,500 likes a second.

**Still open:** traffic that was as heavy before the partition, small writes, and callers with so many connections that a second's wait does not slow them. The [full-scale runs](../catching-up.md) were of the first kind, and were not repeated.
If such traffic takes over a sixth of the stores' time, a minute of it cannot be applied in 10 s. Only refusing writes would prevent that, and a partition is promised not to.

## Test

- `PartedSurgeTest` sends batches in a simulated partition, and bounds the work that they leave. `PartedBatchesTest` shows who never waits.
- `faults/heavy_live_writes_in_a_partition_fail_reads_abroad.py` passed in both runs, with about 123,000 follows caught up in 6 and 4 s.
