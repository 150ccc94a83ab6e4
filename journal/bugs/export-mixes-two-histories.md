# An export could mix two histories

## Found by

An independent test of the operator's tools, by a model, from reading.

## How it showed

In the simulation, an export's reader paused while all other nodes went back to earlier disks and took other events. The export then ended as a whole one, with one partition's events from before and the others' from after.

## Cause

An export reads the log by positions, and disks that are put back use positions again.

## Fix

Before it writes its last stamp, an export asks the log for the checksum of its cut again, and breaks off unless that is the one that it began with.
The stream's check, whether the gateway has heard of a new era, was not taken. It would end a long export at a restart that lost nothing, and the gateway may hear of an era only after the log has answered from it.

## Cost

One more call to each partition. The end of an export needs a majority of each log group, as its start does, and waits a minute for it.

## Test

`OpenExportTest.itBreaksOffIfTheLogHasOtherEventsByItsEnd`, beside `itOutlastsARestartThatLosesNothing`.
