# A watcher stayed abroad after its own gateways had returned

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

Both near gateways were down for a moment. Half a minute later the link was cut, and the viewer liked the watched post. The session read 1 like, and its watcher went on showing 0.

## Cause

A watch chose a gateway only when its answer ended.

## Fix

While its answer comes from a fallback, a watch has the near gateways asked each second whether they are ready, and opens its answer again once one is. All watchers of a client share those checks. A session that only the other side can serve tries less and less often, down to once in 16 s.

## Test

`WatchTest.itLeavesAFallbackOnceANearGatewayIsReady`, its twin in `watch.test.js`, and the script `watcher_stays_abroad_after_its_gateways_return`.
