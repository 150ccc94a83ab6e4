# Slips in `nodes` commands were not named

## Found by

An independent test of the operator's tools, by a model.

## How it showed

`nodes restart e2 --dc west` did nothing and exited with 0. `nodes add` of a hub printed a stack trace. A host with a port was written into the file.

## Cause

Missing checks.

## Fix

Each exits with 2 and names its cause. The host is checked with the cluster file, so that covers `deploy` and hand edits too.

## Test

`OperationsTest.slipsInANodesCommandAreNamed`.
