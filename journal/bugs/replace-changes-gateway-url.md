# `nodes replace` changed a gateway's port unannounced

## Found by

A reading of the journal and the open issues, by a model.

## How it showed

The new machine got the lowest free ports, and the output named neither the URL nor the client files that now had a dead one.

## Cause

A replacement was placed like an added node.

## Fix

It keeps its ports where they are free. `add` and `replace` print a gateway's URL, and say where it must go.

## Test

`OperationsTest.aReplacedGatewayKeepsItsPorts`, and `faults/operations/replace_changes_gateway_url.py`, which failed before and passes.
