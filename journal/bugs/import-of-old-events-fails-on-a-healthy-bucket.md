# An import of old events never ended on a healthy bucket, and got others refused

## Found by

An independent test of import, export and the archive in release 0.4.0, by a model.

## How it showed

With old identities in a bucket that answers in 40 ms, an import of 20,000 scattered old events saved none and exited with 3. Half of another user's single old events got 503 meanwhile.

## Cause

A lookup made one call for each page, in one task that ran on after its 4 seconds were over. Each retry started another, until they held all eight threads and pushed each other's pages out of the cache. The refusal was a 503, which `import` gives up on after a minute.

## Fix

- A lookup reads eight pages at a turn, and then goes to the back of the queue. It stops once its request has been answered.
- The answers are remembered by event, in a sixteenth of the partition's heap share, so a retry goes on from there. Pages cost 30 times as much to keep, and results kept by request would not do, since a retry is sliced differently.
- Where a request needs over four lookups for each large block of a file, it reads blocks and not pages.
- A request that runs out of time while the archive works gets 429.

A limit stays: where files are far larger than a request, each scattered event costs one call, so such an import is slow. Sorting it by time cures that.

## Test

`ArchivedLogTest.aLargeRequestOfScatteredOldEventsTakesShortTurnsAndGoesOnWhenItIsSentAgain`. On 199fe28 one task makes 150 reads.
