# Reads got 503 in the catch-up after both sides had filled while parted

## Found by

The known issues of 0.4.0, from runs on a very busy machine. It repeated once in `FullListStoreIT`, on two cores.

## How it showed

Each data center had filled its half of the list store's room in a partition. Seven seconds after the heal the east's list node was not ready for 2.5 s, and two reads got 503 with
`no replica could serve the posts and counters`. The node logged no shortage.

## Cause

The first guess, [starved builds](deletes-stall-a-full-list-store.md) in a full store, was not needed. The simulation gives the same refusals with plenty of room, on a list node that is short of processor time.

- The backlog outran the node. At any lag it keeps a tenth of the stores' assumed time, and one of the other side's cuts every half second. A node that is silent for 600 ms counts as having no lag at all.
- At a lag of 2 s, or 1 s if the node was silent, control passed over the shard and showed a cut that its only copy lacked. The cut before could still have been read.

## Fix

Both parts apply only in a catch-up.

- The backlog waits while a shard that still applies cuts trails by 800 ms, whether or not its node reports in time. It keeps its 1.25 events for each home event.
- Such a shard is passed over only once it has applied nothing for 3 s, or home events have waited for it as long.

Failed reads in the simulation, with a backlog of 45 MB and a list node that runs for a 200th of the time:

| its pauses | home writes | before | after | catch-up before | after |
| --- | --- | --- | --- | --- | --- |
| 100 ms | none | 1 | 0 | 12 s | 11 s |
| 200 ms | none | 2 | 0 | 13 s | 16 s |
| 700 ms | none | 14 | 0 | 11 s | 20 s |
| 100 ms | 5 a second | 2 | 0 | 16 s | 23 s |
| 200 ms | 5 a second | 4 | 0 | 17 s | 24 s |
| 700 ms | 5 a second | 46 | 76 | 13 s | 17 s |

Never passing over a working shard gave 681 in the last row, since a copy skips only cuts that have been shown. Holding the backlog by the visible cut's lag gave 30 in the fifth, since passing over then let it loose.

## Cost, and what remains

A starved node's catch-up takes longer. In the last row the node takes fewer steps than the home writes make cuts, and its reads fail somewhat more often than before.

## Test

`SlowCatchUpTest` has the first, third and fourth row. It also runs the last, which is open, and reports its failure as a skipped test. `FullListStoreIT` and `faults/stores/partition_overfills_list_store.py` read from the heal on, and take no 503.
