# An import of long edits held other users' reads for about a second

## Found by

An independent test of release 0.3.0, by a model. It was listed as K20, and its script failed only at times.

## How it showed

While one user imported 9,000 edits of 30 KB, another's slowest page took 0.9 to 1.2 s on four cores. `Server-Timing` charged most of it to `later_cut`, although that reader had written nothing.

## Cause

A read asks the log for its viewer's writes past the visible cut. A replica answers from its newest entries, of which it keeps some megabytes. The import pushed out entries that no cut held yet, so the replica could not say whose they were, and every viewer in that partition had to wait for a cut.

## Fix

A replica keeps, by a hash of the actor, where the last event ends that it has dropped from memory. Only a viewer who may be among those waits.

## Cost, and what remains

Up to 1 MiB for each partition on a log node. A viewer who shares a slot with such an actor still waits.
No slow read had `later_cut` afterwards, and the slowest took 0.5 s. That rest is the gateway's collector and the wait for a core, with 18 nodes on four.

## Test

`OwnWritesTest.oneActorsLongTextsMakeNoOtherViewerWait` fails without it, every time. `faults/overload/import_harms_readers.py` is unchanged.
