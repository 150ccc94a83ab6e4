# A list node that was giving memory back reported twice for one cut

## Found by

`LargeClusterTest`, once other fixes had shifted the course of its seed.

## How it showed

Some list nodes of a large cluster called control up to 38 times in 20 cuts, where the test allows 22. On 0.9.2 the test's own seed passed, but seven of the seeds 1 to 8 failed.

## Cause

A cut that arrives while an idle copy frees its old versions waits for that. The node saw no step, so it reported at once, and again when the cut was applied.

The first guesses were wrong: the roster's new writes, and the timer that bounds a report's wait.

## Fix

In a cluster whose nodes take turns, the report also waits for that freeing, and for the step that follows it. The timer still bounds the wait.

## Test

`LargeClusterTest.aStoreNodeCallsControlOnceForEachOfItsRareCuts`, unchanged.
