# Under a flood, cuts waited for starved flushes

This is a cause that [a surge](live-batches-fail-reads-abroad.md), [a costly import](import-that-turns-dear-delays-others.md) and [a flood's catch-up](heavy-live-writes-in-a-partition-fail-reads-abroad.md) have in common.

## Found by

Traces of those three scripts, by a model. Earlier entries had the standstill as unexplained.

## How it showed

The lag did not grow with the load. It stayed inside the windows, and then all row nodes of a side stood still for 2 to 3 s, with little to apply. In an import that happened every ten seconds.

## Cause

A flood leaves no core idle, so the background threads starve, and their flushes do not end. Thread dumps from the standstills showed what followed.

- The flush started again as an urgent one, on the workers. A small node has one worker, so no cut was applied until all its shards had flushed. All replicas reach that point together.
- A worker that wrote to the disk waited for its turn behind background threads, which had lost their core while they held it. That was 15 of 31 samples of busy workers.
- The windows measure how fast events are applied, and not the flushes, merges and collections that follow. So an import took all of the cores. A starved background thread then held up its whole process at a safepoint, for up to 770 ms.

## Fix

- Urgent flushes have threads of their own, at the workers' priority.
- Threads of normal priority take turns at the disk only with each other. A node can so have two transfers under way.
- While anyone reads, `BackOff` halves an import's rate each time the lag overshoots its window, and raises it slowly.
- Any read counts as a reader, in either data center. Before, only pages of the importing side did, so an import took the larger window beside all other readers.

An import beside readers is slower on saturated machines. `Trailing` and `BulkPace` each gained a last field, which older releases skip, so the back-off acts once control and the gateway are upgraded.

## What was tried

These are single runs of `import_that_turns_dear_delays_others`, on four cores of a machine with a load average of 170 to 315. The first three runs had a sampler beside them.

| version | the import, s | the latest post abroad, s | failed calls |
| --- | --- | --- | --- |
| before | 97, 106 | 4.6, 3.5 | 1, 0 |
| the threads and the turns | 122 | 8.4 | 1 |
| and any read counts, on the importing side | 129 | 7.2 | 1 |
| and readers abroad, and a back-off at 1.67 windows that doubles in 20 s | 165 | 3.1 | 0 |
| the fix: at 1.4 windows, doubling in 30 s | 168 | 1.6 | 0 |

The first two changes alone ended the regular standstills, but left the cores no rest at all, and control then lost its leader.
`live_batches_fail_reads_abroad` passed once before and once after. Its highest lag fell from 3.3 s to 0.9, but its callers also saved 790,000 follows in place of 1,312,000, so the two runs are not alike.

My first guess was that the mirror admits too much into a cut, since it goes by counts. The traces showed that it had stopped admitting in time.

## Test

`RowStoreTest.noFlushTakesAWorkerHoweverUrgentItIs`, `DiskTurnsTest.aWorkerDoesNotWaitForABackgroundThreadThatHasLostItsCoreInItsTurn`, `BackOffTest` and `FlowControlTest.aReadOfAnyKindOnEitherSideMakesAnImportMindReaders`.
