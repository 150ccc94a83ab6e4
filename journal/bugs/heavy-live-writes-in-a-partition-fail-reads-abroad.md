# Heavy live writes in a partition fail the other side's reads (partly fixed)

[A later entry](catch-up-after-a-flood-is-taken-for-too-slow.md) has the fix that ships.

## Found by

The full-scale runs in [catching up](../catching-up.md), and then a script on one machine, by a model.

## How it showed

On four cores, the east took 959,300 follows in small requests during 55 s apart. The west needed 25 s where 10 are promised, and refused reads for 15 s. No answer was wrong.

## Cause

Only bulk writes are slowed in a partition. Live writes that take more than about a sixth of the stores' time leave more work than fits in 10 s.

In a second run, 1,552,400 follows took 24 s, and the four cores were never under nine tenths busy or waiting for the disk. So no better schedule of the catch-up could have kept the 10 s.

## Fix

While the other side is away, `LiveBatches` gives a gateway's live batches the share of an import, besides twice their earlier rate and the other side's. Writes of up to five posts' work never wait.

The first version let a batch past that wait for 1 s, and then took it. That slowed six callers, but on 0.5.0, 200 saved 1,612,200 follows, and the west needed 29 s. A wait bounds nothing if callers can add connections.
So in a partition's first minute such a batch now waits for [its turn](surge-shuts-out-a-steady-caller.md), or gets 429, as any heavy caller may. One of up to five events is never refused, however long its texts. The 200 callers then saved 168,600.

A side cannot tell a cut link from the other's outage, and a failover must not be refused. So the other side's earlier rate counts too, a gateway that knows no earlier rate refuses nothing, and after a minute a batch only waits its second.

## Cost

In that first minute, a new burst of batches is slowed to the usual traffic plus 1,500 posts or 37,500 likes a second.

## Still open

Small writes, and traffic that was as heavy before the partition. The [full-scale runs](../catching-up.md) were of the second kind, and were not repeated. A surge can also still outlast the catch-up of a partition of over a minute.

No design keeps all promises for those. Stores that spend the share `u` of their time on the other side's events need `60 u` seconds for a minute of them, so past a sixth they miss the 10 s even with nothing else to do. What is left gives up a promise each:

| choice | gives up |
| --- | --- |
| refuse small writes and the usual traffic in a partition | both sides go on taking writes |
| refuse them past a sixth at all times | five sixths of the capacity |
| answer with `Feedshift-Behind` until the catch-up ends | the 10 s, and that a slow side answers 503. It would end the outage of reads |

## Test

- `PartedSurgeTest` sends batches in a simulated partition, and bounds the work that they leave. `LiveBatchesTest` shows who waits and who is refused. It was rewritten, since it required that a surge is always taken.
- `faults/overload/heavy_live_writes_in_a_partition_fail_reads_abroad.py` has six callers, and `many_live_writers_outlast_a_partitions_catch_up.py` 200. Both pass, but the second took 10 s in both runs, where it allows 11.
- That script's `control` failed, which was [another bug](live-batches-fail-reads-abroad.md).
- `faults/overload/small_writes_outlast_a_partitions_catch_up.py` has passed since 0.9.0, but only with [a looser limit](../changed-tests.md): twice the partition in place of 11 s. The README lists the missed 10 s.
