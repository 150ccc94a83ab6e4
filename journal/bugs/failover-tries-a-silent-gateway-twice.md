# A failover tried a silent gateway twice

## Found by

An independent test of the clients, by a model.

## How it showed

With two frozen gateways, a write reached the other data center after 31 s, where two timeouts make 20.

## Cause

The fix of [rolling restarts](rolling-restart-sends-clients-abroad.md) in 0.9.1 took a gateway that was not shunned for one that was ready. A shun lasts as long as the next gateway's attempt, so it had always just run out.

## Fix

Before a call goes abroad, both clients shun again each near gateway that has not answered since it failed. It then comes back only by its `/readyz`. A record in the call alone would have left the next call to try that gateway. There is no cost.

## Test

`FallbackTest`, `transport.test.js`, and the script `failover_tries_a_silent_gateway_twice`.
