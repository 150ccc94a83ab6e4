# The shipped nginx file kept calling a dead machine

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

Eight of fourteen calls hung, up to 45 s after a gateway's machine had died.

## Cause

A call on a kept connection waited for 90 s. Its caller left after 10, which nginx does not count as the gateway's failure.

## Fix

nginx now waits 5 s for a read and 9 s for a write, and closes idle connections after 3 s. Admin calls keep their 90 s, so one that is sent in the first 3 s after the death can still hang.

## Test

The script `shipped_proxies_serve_what_a_gateway_serves` runs one set of cases against both proxies, with stand-in gateways. `shipped_nginx_keeps_calling_a_dead_machine` uses a real cluster.
