# The shipped nginx file kept calling a dead machine

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

Eight of fourteen calls hung, up to 45 s after a gateway's machine had died.

## Cause

A call on a kept connection waited for 90 s. Its caller left after 10, which nginx does not count as the gateway's failure.

## Fix

nginx now waits 5 s for a read and 9 s for a write, and closes idle connections after 3 s. Admin calls keep their 90 s, so in 0.9.1 one that was sent in the first 3 s after the death could still hang. They now have an upstream that keeps no connection, which costs each a handshake. One that is under way at the death still waits.

## Test

The script `shipped_proxies_serve_what_a_gateway_serves` runs one set of cases against both proxies, with stand-in gateways. `shipped_nginx_keeps_calling_a_dead_machine` uses a real cluster. `shipped_nginx_hangs_an_admin_call_after_a_machines_death` covers admin calls.
