# `migrate status` trusted a gateway that had lost control

## Found by

A reading of the commands' code during an independent check of clients' records, by a model.

## How it showed

With one gateway cut off from control, `migrate status` printed its old status and exited with 3, although the other gateway was well.

## Cause

Any answer with status 200 was final.

## Fix

A status that is over a second old sends the command to the next gateway, and the freshest answer counts.

## Test

`WaitTest.anotherGatewayIsAskedIfOneHasLostControl`. Without the fix it exits with 3.
