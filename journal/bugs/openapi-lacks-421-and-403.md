# `openapi.json` listed no 421, and no 403 for an app's reads

## Found by

An independent test of the clients, by a model, as a lead.

## How it showed

Any call can get 421 for its `Feedshift-Dc`, and a read gets 403 with a watch token. The operations listed neither.

## Cause

Both refusals come before a call's handler, and were added after most operations had been described.

## Fix

Every operation lists 421, and every one that needs a token lists 403.

## Test

`QueryParametersTest.everyRouteDescribesTheRefusalsThatComeBeforeItsHandler`.
