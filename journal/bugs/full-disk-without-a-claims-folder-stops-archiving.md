The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

# A full disk without the claim's folder stopped archiving

## Found by

An independent reading of the code, by a model. A test then confirmed it. It was not run on a real full disk.

## How it showed

A log node that could not make the folder `archive-claim` never learned whether it owned its archive. Such a node archives nothing.

## Cause

The claim names that folder's identity, so each round failed before it had a verdict.

## Fix

Until it has the folder, the node archives as a visitor, which overwrites nothing. The catalog must still have room for a row before a segment can go.

## Test

`ClaimKeeperTest` fails without the fix.
