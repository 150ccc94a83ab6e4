# Single posts stayed overweighted after a flood of costly ones

## Found by

An independent reading of the code, by a model. A test then confirmed it. It was not run on real processes.

## How it showed

A minute after a flood, while a side was behind, ordinary single posts at three fifths of the peak waited up to 0.9 s.

## Cause

`LiveWeights` took a sample for each 500 events, and needs some 25 samples of single events to forget a flood.

## Fix

A kind of event whose weight is raised is sampled after each 25. That costs more samples meanwhile, but still one at a time. Forgetting faster was not taken, since it would underweigh a mixed flood.

## Test

`singlePostsSoonWeighAsUsualAfterAFloodOfCostlyOnes` in `WriteFlowTest` fails without the fix.
