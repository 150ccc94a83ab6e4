# A post directory's rebuild idled whenever its store was behind

## Found by

A module test, after changes to erasure had shifted the simulation's random timing.

## How it showed

A replica still refused readers 5 seconds after it had begun to rebuild its directory. On 0.9.0, one of 40 other seeds failed in the same way.

## Cause

When the rebuild outran the store's flushes, it stopped until the replica's next tick, up to 200 ms later.

## Fix

It looks again after 20 ms. The test's rebuild now ends within 3 seconds, and all 40 other seeds pass.

## Test

`ReadErrorsTest.aBadSectorIsMendedWhileThePeersServe`, unchanged. It has no script.
