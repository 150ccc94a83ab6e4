# `nodes restart` stopped a node that could not start again

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A machine's copy of the file was cut short. `nodes list` said `ready`, the restart ended with exit code 2, and the data center had no reads.

## Cause

Commands asked only for the digest of the file that a node follows.

## Fix

They read the node's gauge for a refused file, which older releases have too, so an upgrade is covered. `nodes list` shows it, and `nodes restart` leaves the node running. Two other causes are caught as well: an ended certificate for apps, and a heap that does not fit, which a running node now refuses.

## Test

`DeploymentIT.leaveANodeThatCannotStartRunning`, and `faults/operations/restart_stops_a_node_that_cannot_start.py`, which failed before and passes.
