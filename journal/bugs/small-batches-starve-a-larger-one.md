# Small bulk writes starved a larger one

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

Beside eight writes of 150 posts, one of 200 got six 429s in 42 s and saved nothing.

## Cause

The write with the fewest events left always went first. A repeated write also spent its turns on the events that it had already saved.

## Fix

Every other turn goes to the write that has waited longest. A write keeps its turn until it has saved something new, so a repeat goes on from where it stopped.

## Test

`WriteFlowTest.smallerBulkWritesStarveNoLargerOneWhoseRefusalsSayWhatTheySaved` fails on 199fe28. `faults/overload/small_batches_starve_a_larger_one.py` passes.
