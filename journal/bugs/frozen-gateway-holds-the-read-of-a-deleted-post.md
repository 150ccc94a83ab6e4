# A frozen gateway held the read of a deleted post

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

With one of two gateways frozen, `post` took 10 s for a deleted post in both clients.

## Cause

The second gateway's answer was taken only if it was a 200.

## Fix

Any final answer of a gateway ends the read, except 401 and 403, since gateways may differ while a token is rotated. It costs nothing.

## Test

One case each in `HedgedReadTest` and `transport.test.js`, and the script `frozen_gateway_holds_the_read_of_a_deleted_post`.
