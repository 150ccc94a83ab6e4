# A lone survivor's restart gave sessions a needless 409

## Found by

The simulation's reader of the stream, with seed 1000000000014 at commit 3012c882. It has not been shown on real processes, or tried on an earlier release, although the code is older.

## How it showed

The east was abandoned, and the west restarted as a whole. For a moment after that, a position in the stream got 409, "events before this position were lost". Nothing was lost.
Any session was treated alike. The checker had excused those, since its sessions had all been answered by the lost side at some time.

## Cause

A survivor answers 409 to a session that only the abandoned side could satisfy. It took that to be any session that waits for word of an era and has a stamp of that side. But the session may wait only for the survivor's own new era, which its control settles by itself.

## Fix

`Session` says whose era it waits for, and only the abandoned side's counts. The others wait, and get 503 if that takes too long.

## Test

`StreamScenariosTest.aPositionThatHasLostNothingWaitsForALoneSurvivorsNewEra` gets 409 without the fix.
