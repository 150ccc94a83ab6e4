# The shipped HAProxy file was late to say that its side is ready

## Found by

An independent test of the clients, by a model.

## How it showed

In one run, `nodes restart` of both gateways sent eight calls abroad. That run was not repeated, so the cause below is the likely one.

## Cause

The backend `ready` checks once a second. When the second gateway stops just as the first is back, it holds only the stopped one, and a client's one question to `/readyz` fails. A first guess, that any stopped gateway in that backend delays the answer, was wrong.

## Fix

HAProxy answers `/readyz` itself while that backend has a gateway. The cost is that it says so for up to 3 s after the last one has gone, or 6 s if that one is silent, so a client may try once more before it goes abroad. That answer has no body.

## Test

The script `shipped_haproxy_is_late_to_say_ready_when_a_gateway_stops`. A first version changed the gateways only once, in step with the checks, and passed without the fix.
