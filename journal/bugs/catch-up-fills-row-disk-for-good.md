# A row node that caught up filled its disk for good

## Found by

An independent test of the core, by a model. A test of the stores had named it as a lead.

## How it showed

After a pause with 320 MB of backlog, a row node filled its 700 MiB disk, and had no live copy until it was restarted.

## Cause

A step that stops short of a cut publishes nothing, so the copy kept every version since its last cut, with all the files that merges had replaced. Only reaching a cut freed them.

## Fix

Each step forgets the versions between the last cut and the newest. A copy between two cuts that has to wait for the disk gives up its last cut too.

## Test

`BoundedMemoryTest.versionsThatNobodyReadsKeepNoRunsWhileAnOlderOneStays` fails on 0.4.0 without the new call. `faults/stores/catch_up_fills_row_disk_for_good.py` passes.
