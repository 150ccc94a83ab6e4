# A rolling restart sent clients to the other data center

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

During `nodes restart`, 207 calls went west while an eastern gateway was ready, and three authors missed their own posts.

## Cause

A gateway that had failed stood behind the fallbacks for 10 s, and nothing asked whether it was back. The second gateway stopped within that time. One reset connection to a lone proxy did the same.

## Fix

Before a call goes abroad, both clients ask `/readyz` of the near gateways that have failed, and try each ready one once more. Asking only in the background would have left a gap, since the second gateway stops as soon as the first is ready. Calls share one open question to each gateway, wait half a second for it at most, and do not wait again while the gateway stays silent. That half second is the cost, in a failover.

A failed gateway is also asked shortly before its 10 s are over, so one that is still frozen does not get a write to hold.

## Test

`FallbackTest` and three cases in `transport.test.js`. The stand-in gateways of those tests had to learn `/readyz`: they would have answered it from their scripts, and counted it as a call. They answer 503 unless a test says otherwise, and no older assertion changed. The script is `rolling_restart_sends_clients_abroad`, which depends on timing.
