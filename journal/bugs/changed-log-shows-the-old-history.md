# A side showed its old history after the log's newest disks were back

## Found by

A reading of the fixes of release 0.5.0, by a model.

## How it showed

A side took writes on old disks after a wrong `vouch`. Only the log's newest disks were put back, and both histories were as long. With the log ready again, reads showed the abandoned events for up to a second for each partition.

## Cause

Nothing moves at equal positions, so only the stores' samples could notice. They compare one partition a second.

## Fix

After a start, a log replica asks every store node to compare its copies with the partition. It is not ready, takes no write and confirms no read until they have answered. The samples remain for a call that is lost.

Sampling every partition each second would only have shortened the time. Checksums in control's cuts would be exact, but change its records and every reader of a cut.

Cost: two small calls for each store node at a replica's start. It is ready that much later, or 300 ms later if a store node is silent. Such a node compares when it gets the call.

## Test

`ChangedLogTest.noReadShowsTheOldHistoryOnceTheRightLogIsReady`, on both stores. All six cases fail on 7803ca8.
