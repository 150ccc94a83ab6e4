# In a partition, a surge of small batches shut out a steady caller

## Found by

An independent test of the gateway, by a model, of [the fix that began to refuse a surge](heavy-live-writes-in-a-partition-fail-reads-abroad.md). No release has the bug.

## How it showed

An app sent 20 check-ins twice a second. After the cut, 32 connections sent batches of 10. The app got ten 429s in 20 s and one 200, and the surge got only 200s.

## Cause

The smallest batches went first, and any other was refused after 1 s. But the size of one batch says nothing about how much its caller sends.

## Fix

Callers take turns by their work (`FairQueue`), weighted by their usual rate. A caller is an address and a size of batch, in steps of a fifth, since apps behind one proxy share an address.
A batch now waits for 6 s before it is refused, so a surge of under about 450 ms of work at a time is only slowed. With two gateways that is 45 connections of the largest batches.

| not taken | why |
| --- | --- |
| undo the refusals | 200 callers then left the other side 29 s of work |
| oldest first | a steady caller would wait as long as the surge, and be refused with it |
| turns by connection | a surge has the most connections, and may open one for each request |
| never refuse | a client gives up after 10 s and sends again, so the queue would fill with requests that nobody awaits |

Both sides must take writes in a partition, and catch up in 10 s, and only a heavy caller may be slowed or get 429. All three hold only if the surge alone pays.

## Cost, and what remains

A steady caller with the surge's address and its size of batch shares its fate. The limit now lasts through the catch-up and at least 5 s more.

Imports in a partition keep [their weights](import-that-turns-dear-delays-others.md), and so are up to nine times slower there. On four cores a post to 200 followers took the stores 220 µs, where 100 are assumed, so without weights such an import would outlast the catch-up.

## Test

`LiveBatchesTest.aSurgeNeitherRefusesNorHoldsUpASteadyCaller` and the cases after it. In `faults/overload/surge_of_smaller_batches_shuts_out_a_steady_caller.py` the app now gets forty 200s, and the surge no 429.
