# After a restore with other partitions, a session got 400 and not 409

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A session whose write the backup lacked was called damaged. A write ignored it, so the app never learned of the loss.

## Cause

The decoder refused a token with another number of streams.

## Fix

Such a token is [a session from another cluster](session-survives-restore-untold.md).

## Test

`SessionHistoryTest.aSessionFromAClusterWithOtherPartitionsIsToldSoOnce` fails without the fix.
