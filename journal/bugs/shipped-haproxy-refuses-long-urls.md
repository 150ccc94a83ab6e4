# The shipped HAProxy file refused long URLs

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

The counters of 400 posts got 400 from the proxy.

## Cause

The file left `tune.bufsize` at 16 KiB.

## Fix

It sets 72 KiB, which holds a request line and headers of 32 KiB each. Each busy connection takes that much more memory.

## Test

The script `shipped_proxies_serve_what_a_gateway_serves` runs one set of cases against both proxies, with stand-in gateways. `shipped_haproxy_refuses_long_urls` uses a real cluster.
