# A lone data center could never serve its whole log again

## Found by

Two independent tests, of whole data centers and of restores, by models.

## How it showed

A cluster with one data center lost control's three disks, or was restored from log disks that were copied a second before control's. Every read got 503, and no command served or exported its events.

## Cause

The only way out of either state was a refill, and a refill needed another data center as its source. The survivor of an abandonment was in the same position.

## Fix

A refill may have no source. It starts an empty log under a new lineage, and the old logs then give it all their events, as they give a few in any refill. The command reads the lineage and the count of refills from the log disks.
In a cluster with two data centers it needs `--alone`, since it abandons the other.

Two lighter designs were dropped. Taking the cuts back to the log in place mends only the restore. A new control under the log's own lineage would use cut numbers again, which a node that missed the order could not notice.

The cost is that the whole history is written again, on disks that still hold the old log. Sessions get 409 once, the row store serves, and views that a command had enabled must be enabled again. There are two new calls.

## Test

`LoneRefillTest`, and in `faults`: `lone_side_on_copies_a_second_apart_never_serves.py`, `lone_side_that_loses_controls_disks_never_gives_its_log_back.py` and `survivor_that_loses_controls_disks_goes_on_alone.py`.

This fix let [an abandoned side stop the survivor](lone-refill-outranks-the-survivor.md).
