# Two kinds of call shared an id, and a node with both could not start

## Found by

`DeploymentIT`, before any release had the bug.

## How it showed

Every node with both the gateway and a store role ended at its start with `method 122 is served twice`. The test only said that those nodes did not answer, and a clash of ports was the first guess.

## Cause

The call that [passes on a raised limit](raised-limit-is-ignored.md) took an id that was free in `core`, but that the gateway's detours use. Local clusters and the simulation give a gateway a process of its own.

## Fix

The new call has another id. `Deployment` now shows the nodes' logs if a cluster does not start.

## Test

`ArchitectureTest.noTwoKindsOfCallShareAnId` fails without the fix.
