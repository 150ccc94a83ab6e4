# Sharing out a row node's cache was quadratic

## Found by

An independent test past the system's limits, by a model, on real processes.

## How it showed

With 256 shards and a short cache, an idle row node used a whole core for minutes. Thread dumps showed the worker of live cuts waiting for the cache's lock.

## Cause

Every part that was not whole searched for the cache's level once or twice in each period. A search took 24 rounds, and each added up all of the node's parts, under the lock.

## Fix

`CacheShares` keeps the parts by rank, with each rank's size, and keeps the level until the parts change. A search looks at one rank, and at none if everything fits. The bytes in use are a running sum, which loans and metrics read without the lock.

## Cost

None.

## Test

`NodeCacheTest.aRoundOfOffersCostsInProportionToTheParts`. It works out under 50,000 shares, and 95 million if the level is not kept. The script `short_cache_keeps_an_idle_row_node_busy` was not run with this change.
