# A side stayed stopped after its newest disks were back

## Found by

An independent test of the log, the mirror and refills in release 0.4.0, by a model.

## How it showed

Gateways and stores that had kept running gave 503 for ever, while `refill` called the side sound.

## Cause

The halt was recorded on the old disks with a higher version than the newest disks had. `DcWatch` took every lower version for a deposed leader's.

## Fix

A lower version is taken once it has been heard 75 times in a row, about six seconds, which no deposed leader lasts. Whether the node's memory is still good is [checked apart](list-store-keeps-a-forked-history-when-the-newest-disks-return.md). While a node does not serve it names no lineage, so its cuts reach nobody.

## Test

`PutBackTest.aStoppedSideGoesOnWithItsNewestDisks`, which fails on 199fe28. `faults/old_disks/side_stays_stopped_after_its_newest_disks_return.py` passes.
