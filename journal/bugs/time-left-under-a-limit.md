# Under `migrate limit`, the time left was several times too long

## Found by

An independent test of the live page in a browser, by a model.

## How it showed

Under `limit 5` or `limit 10`, most readings were 2 to 4 times too long. The runs below had up to 8 times.

## Cause

The forecast divided the usual time by the limit. But the limit is a cap on the pace, and on a machine that answers requests the usual pace is about a third already. A slow fetch also counted in full for the build, once that began.

## Fix

A stage is slowed only as far as the limit is below its usual pace. The build keeps only the part of the fetch's slowness that it was expected to share.

These are single runs of a local cluster on four cores, with 270,000 events and light traffic. They count the readings within a factor of two, from the first fifth on.

| limit | the move | before | with the cap | and the build's own speed |
| --- | --- | --- | --- | --- |
| 10 | 40 to 44 s | 9 of 57 | 44 of 58 | 63 of 63 |
| 5 | 70 to 78 s | 11 of 111 | 75 of 117 | 74 of 106 |

At a limit of 5, the figure is still up to about 2.3 times too long around the end of the fetch. There the fetch was slower than the model, and the build faster.

## Test

`ForecastTest.aLimitSlowsThePlanOnlyAsFarAsItIsBelowTheUsualPace`. On 199fe28 a limit of 50 doubles the fetch.
