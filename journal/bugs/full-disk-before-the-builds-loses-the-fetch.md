# A disk that filled just before the builds cost the whole fetch

## Found by

`SavedFetchTest.aFullDiskLosesLittle`, once more builders had changed its timing.

## Cause

A fetch waited while others had filled its disk, but its builds did not. With little free space a build frees its saved changes as it reads them. It then failed for lack of room, and the shard was fetched from the first event again. No answer was wrong.

## Fix

A step's first build waits for the disk as its fetch does, for up to two minutes. A disk that fills during the builds still costs those shards their fetch.

## Test

`AdvancerTest.aDiskThatOthersFillJustBeforeTheBuildCostsNoneOfTheFetch` fails without the fix. The test that found it passes unchanged.
