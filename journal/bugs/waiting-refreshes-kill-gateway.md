# Waiting refreshes ended a gateway

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

1,100 second pages of a busy refresh waited for their session as the link was cut. The gateway ran out of heap.

## Cause

Each held two tree sets of 1,000 marks and a long row, about 180 KB, where the bound on waiting reads assumed 16 KB. Admission counted such a read as one plain page.

## Fix

Marks are kept in arrays, at 12 bytes each. A read is charged for them in the queue, and takes one more slot for every 500. Waiting reads of over 16 KB share a budget in bytes, a tenth of the heap from 4 to 16 MiB,
so they also leave half of the places to the others.

## Test

`ReadLimitsTest.waitingRefreshesAreBoundedByTheirBytesAndLeaveRoomForOthers` fails on 199fe28. `faults/waiting_refreshes_kill_gateway.py` passes.
