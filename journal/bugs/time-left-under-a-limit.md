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

At a limit of 5, the figure was then still up to 2.3 times too long around the end of the fetch. Two more causes were mended after 0.5.0:

- A fetch under a low limit is held to a rate in bytes, so its slowness says nothing of the machines. The build no longer takes on any of it.
- The forecast counted the limit while it was lifted, by `--no-throttle` or by a list store that was filling up. One such move of 14 s showed 49 s, and only 1 of its 12 readings was within a factor of two.

Two moves of 62 and 55 s at a limit of 5 then had 89 of 89 and 78 of 78 readings within it. Their 270,000 events were not those of the table, and were not run without the change.
The worst was 1.9 times too long, since the model's build is slower than this machine's.

## Test

`ForecastTest.aLimitSlowsThePlanOnlyAsFarAsItIsBelowTheUsualPace`. On 199fe28 a limit of 50 doubles the fetch.
`aLimitThatIsLiftedDoesNotStretchTheTimeLeft` and `aFetchThatIsSlowUnderALimitDoesNotStretchTheBuild` fail without the later two changes.
