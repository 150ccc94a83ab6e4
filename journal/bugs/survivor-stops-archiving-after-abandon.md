# The survivor stopped archiving after `abandon`

## Found by

An independent test of the operator's tools, by a model. The west was gone and abandoned, and the east went on taking writes. Its log nodes kept every new segment and identity on their disks, far past `local_mb`.

## Cause

Both stay local until the other side has their events. `DiskBudget` asked for that whenever the cluster file listed a second data center, and an abandoned one never answers.

## Fix

An abandoned side is not waited for, as a missing one is not. Its refill reads the archive, as that of a side which has lost its disks always did.

## Test

`ArchiveScenariosTest.theSurvivorOfAnAbandonedSideGoesOnArchiving` fails without the fix. The script is `survivor_stops_archiving_after_abandon`.
