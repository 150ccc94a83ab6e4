# The shipped nginx file failed every call in a rolling restart

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

All calls got 502 for 3.7 s while one gateway served.

## Cause

nginx leaves a gateway out for 10 s after a failure, and the second gateway stopped within that time.

## Fix

A call that gets 502 or 503 goes on to an upstream that leaves no gateway out. That also gets past a gateway that is starting or cut off. Setting `max_fails=0` everywhere would have kept calls going to a dead machine, and `http_503` in the first upstreams would have let one user's refusals take healthy gateways out. The cost is that a call which every gateway refuses with 503 is sent up to four times, and gets its answer later.

## Test

The script `shipped_proxies_serve_what_a_gateway_serves` runs one set of cases against both proxies, with stand-in gateways. It showed that a first version still gave an admin command the 503 of a gateway that was cut off. `shipped_nginx_fails_calls_in_a_rolling_restart` uses a real cluster.
