# The generated Java client could not send a command

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

Every migration command with a body got 400.

## Cause

The OpenAPI document gave `cutover` and `throttle` defaults, so the client always sent them. It also sent an empty `shards`.

## Fix

The defaults are gone, and `shards` starts as null in a generated client. An empty list is still refused.

Its `additionalProperties: false` on entries and counters overrode the generator's flag for new fields. `unevaluatedProperties` keeps the tests' check of answers as strict.

## Test

`GeneratedClientsIT` now sends two commands. It was not run on 199fe28, where `faults/clients/generated_java_client_cannot_steer.py` shows the same calls failing.
