# A purge broke an export that was read slowly

## Found by

An independent test of erasure, by a model.

## How it showed

An export was read at a steady 40 KB a second. A later purge did not wait for it, and it ended as incomplete.

## Cause

An export held erasure back for only 20 seconds after it was last asked for a chunk. Socket buffers hold megabytes, so a slow reader asks less often than that.

## Fix

An export holds erasure back until its stream is closed. The gateway closes a connection that takes no chunk for five minutes, so a stalled client delays a purge by that long at most. An export whose client has gone now lets go at once.

## Test

`ExportChunksTest.anExportHoldsErasureBackUntilItIsClosedHoweverSlowlyItIsRead`, and `faults/erasure/purge_breaks_a_slow_export.py`.
