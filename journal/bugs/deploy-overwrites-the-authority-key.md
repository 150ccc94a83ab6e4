# `deploy` overwrote the authority's only key

## Found by

An independent test of the operator's tools, by a model.

## How it showed

With `cluster.json` moved away, a second `deploy` exited with 0 and replaced the key and the tokens.

## Cause

It looked only for the cluster file.

## Fix

It looks for all three files. `tokens add --client-file` and `tokens hash` had the same mistake with `FILE.tokens`.

## Test

`OperationsTest.noCommandReplacesAKeyOrTokensUnasked`, in which the old commands exit with 0. `faults/security/deploy_overwrites_the_authority_key.py` passes.
