# A saved fetch kept a shard's changes under a later range

## Found by

A review of [saved fetches](restart-forgets-backfill-fetch.md), by a model. No release has them.

## How it showed

Only in a module test. A shard is built, the others are paused, and the step saves again with a longer range. If that shard's copy is then freed before its flush is noticed, and started again, it would be built from changes that end early. Its verification would fail.

## Cause

The new manifest left the built shard out, but the list of parts in memory only ever grew.

## Fix

A save drops the parts that it leaves out. The review also followed restarts, failed writes, damaged and missing files and a log that was put back, and found no way to a wrong copy there.

## Test

`SavedFetchPartsTest` fails without the fix.

`SavedFetchTest.aFullDiskLosesLittle` had begun to fail, and the test was wrong. It demanded that a step fail and go on from its save. In that run each step saw the full disk first, waited with all that it had, and lost nothing.
It now takes either course, and demands what matters: each node fetches from the first event exactly once. `aBackfillThatHasStoppedWaitsForDiskSpaceAndThenGoesOn` forces the course that it used to demand.
