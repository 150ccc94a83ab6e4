# The archive's gauge stayed 0 while uploads failed

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

A proxy took the 16-byte probe and refused every segment. The disk filled, and `feedshift_archive_down` stayed 0.

## Cause

Only the probe set the gauge.

## Fix

`Archive` notes each file whose last upload failed. The gauge is 1 until that file has gone up, or has not been tried for two minutes, as when its owner has dropped it.

## Test

`ArchiveProbeTest`. On 199fe28 the gauge stays 0.
