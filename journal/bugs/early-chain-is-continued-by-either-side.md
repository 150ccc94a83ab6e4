# A batcher's chain was continued by either data center

## Found by

A reading of the gateway, by a model, and then a module test. It has no script.

## How it showed

A chain that began at a gateway which had not yet heard from control was continued by the other side too. The next batch's users then depended on both data centers, and would get 503 in a partition. No answer was wrong.

## Cause

Such a token names no issuer, and each side took a chain for its own unless the other had issued it.

## Fix

Without an issuer, the token's stamp tells the side. It comes from the log's receipt. A cluster that has no eras yet, in an upgrade, has no stamps either, and behaves as before.

## Test

`JoinedSessionsTest.aChainOfAGatewayThatHadNotHeardFromControlIsContinuedOnlyByItsSide` fails without the fix.
