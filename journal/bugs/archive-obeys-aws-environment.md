# `AWS_*` variables switched the archive off, or stopped a log node

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

With `AWS_USE_FIPS_ENDPOINT` or `AWS_USE_DUALSTACK_ENDPOINT` set for some other tool, the archive could not be used, or the node did not start.

## Cause

The client library reads many such variables, whatever its builder is given.

## Fix

The launcher unsets all of them. Overriding each setting in the builder would have missed the next one that the library learns.

## Test

The system tests now run every command with both variables set, so `LogArchiveIT` shows it.
