# Eight gzip writes ended a gateway with several cores

## Found by

An independent test of clients and connectors, by a model.

## How it showed

Eight valid writes at once, each 9 KB on the wire and 8 MB inflated, ended a gateway of 4 or 8 cores and 170 MiB with `OutOfMemoryError`.

## Cause

The budget for bodies counts compressed bytes. Each loop parsed two bodies at once, at about 40 MB each, so that memory followed the cores and not the heap.

## Fix

All loops share a budget for the bodies being parsed, by their inflated size: a twentieth of the heap, and at least 12 MiB. A body waits for it within the same 3 s as for a worker.
A gateway with under 320 MiB therefore parses the largest bodies one at a time.

## Test

Without the fix, `BodyMemoryTest.theLargestBodiesAreParsedOneAtATimeOnASmallHeapWhateverTheLoops` sees several at once. `faults/overload/gzip_writes_end_a_gateway_with_several_cores.py` passes.
