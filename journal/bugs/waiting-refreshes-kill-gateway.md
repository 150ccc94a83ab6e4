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

With that alone, 1,500 clients that refreshed once a second on four busy cores still filled the queue, and 92 of 133 other reads got 503. Refreshes with 500 marks or more now go last, as eager clients do,
and the queue has 1 MiB that such reads cannot fill. In the same run none of 121 other reads failed, and about as many refreshes were served.

## Test

`ReadLimitsTest.waitingRefreshesAreBoundedByTheirBytesAndLeaveRoomForOthers` fails on 199fe28, and `refreshesOfABusyFeedLeaveRoomInTheQueue` covers the queue. `faults/overload/waiting_refreshes_kill_gateway.py` passes.
