# A steady batcher fell ever further behind in a partition

## Found by

An independent test of the gateway, by a model. Release 0.5.0 has it too.

## How it showed

A `Batcher` sent 3,000 posts a second, and one answer came 0.2 s late in a partition. From then on it saved 1,300 to 2,000 a second, and its events soon waited 15 s.

## Cause

Its next request had 600 posts, and so was a bulk write. Those get only an import's share in a partition, so each later request was larger.

## Fix

While batches are limited, a gateway counts what each address sends less than it usually does, for up to 2 s. That address's bulk writes get it besides their pace.
So a caller keeps its rate whatever the size of its requests. An import gains nothing while its address's other writes go on, so the catch-up has no more to do than before.

Two first versions were not enough, since they took the usual rate for lower than it was:

| the usual rate | the longest wait after 25 s |
| --- | --- |
| batches of the last minute | 1.8 s, and not falling. Many of a fast batcher's requests are small writes |
| all live writes of the last minute | 9.2 s. The caller had begun only 15 s before the cut |
| the same, or those of the last 5 s if that is more | 25 ms |

## What remains

A caller whose requests were bulk writes before the partition cannot be told from an import, and is slowed like one.

## Test

`WriteFlowTest.aSteadyCallerWhoseRequestsGrowIntoBulkWritesKeepsItsUsualRate`, two cases of `LiveBatchesTest`, and `faults/overload/steady_batcher_falls_behind_in_a_partition.py`.
