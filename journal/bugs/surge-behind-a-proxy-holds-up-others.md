# Behind a proxy, a surge holds up others' batches (open)

## Found by

A review of the known limits, by a model.

## How it showed

Behind 100 batches of one caller, another caller's batch of that size waits 1.75 s.

## Cause

A gateway tells callers apart by the connection's address and the size of their writes.

## Fix

There is none yet. Any caller can forge a forwarded address and so take more shares. A safe fix needs a setting that names the trusted proxies, which is a feature.

## Test

`aSurgeBehindAProxyHoldsUpNoOtherCallersBatch` in `WriteFlowTest` is expected to fail.
