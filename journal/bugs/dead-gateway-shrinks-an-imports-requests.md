# A gateway that was down shrank an import's requests

## Found by

A reading of the code, by a model that tested the clients.

## How it showed

Against stand-in gateways, of which the first was down, an import sent four requests for what fits one. Each 429 leads to the next gateway, so a slowed import would shrink again and again, down to requests that count as live writes.

## Cause

`Gateways` took every failed attempt for a sign of a thin link.

## Fix

A refused connection, a missing route and an unknown name leave the size as it is, since nothing was sent.

## Test

`TransferTest.aGatewayThatIsDownShrinksNoRequest`. It was not run on real processes.
