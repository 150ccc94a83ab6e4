# Commands got 401 between a rotation and the copy of the file

## Found by

A second independent test of the operator's tools, by a model.

## How it showed

After `tokens rotate`, `export`, `import` and `migrate` failed until every gateway had the new file. A backup that ran just then was missed.

## Cause

Only `nodes` tried the previous token.

## Fix

Every call that gets 401 is repeated with the previous admin token.

## Test

`RotationWindowTest`.
