# `refill` claimed old logs that older nodes never read

## Found by

An independent test of the operator's tools in release 0.4.0, by a model.

## How it showed

On nodes of 0.2.0, `refill` exited with 0 and said that all their disks' events were saved. The side counted 1 of 6.

## Cause

Nothing checked the rule that the lost side runs the command's release.

## Fix

The command asks every node for its release before it gives any order, and refuses another.

## Test

It needs a build of an earlier release, so only `faults/refill/refill_claims_old_logs_that_older_nodes_never_read.py` shows it. That fails on 199fe28, and passes.
