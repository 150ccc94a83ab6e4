# The shipped HAProxy file refused every call when a list node was lost

## Found by

An independent test of the system's guards, by a model.

## How it showed

Writes, unaffected reads and the move's status all got 200 from a gateway, and 503 through the proxy.

## Cause

One shard without a live copy failed all three readiness checks on every gateway, and the file's last resort checked `/readyz`.

## Fix

`/readyz/writes` ignores such a shard. The file has a further backend that checks `/healthz`, for when no gateway is ready. There a read that gets 503 is tried on another gateway, so in an outage it may be sent three times.

## Test

The script `shipped_proxies_serve_what_a_gateway_serves` runs one set of cases against both proxies, with stand-in gateways. `ReadyForWritesTest.aShardWithoutALiveCopyKeepsNoWritesAway` covers the check, and `lost_list_node_shuts_the_shipped_haproxy` a real cluster.
