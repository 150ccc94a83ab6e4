# A gateway with an empty disk obeyed a removed token for a moment

## Found by

An independent test of the fix for [older cluster files](stale-file-lets-a-replaced-machine-vote.md), by a model.

## How it showed

With an older file, and the first control node that it asked down, it accepted `start` from a removed admin token.

## Cause

It took its file's tokens as soon as it listened, and greeted only one control node at a time.

## Fix

A gateway greets all three at its start. If it has no roster, it answers 503 until one has replied.

## Test

`ReplacedMachineTest.aGatewayOnAnEmptyDiskTakesNoTokenUntilControlHasAnswered`. `faults/security/removed_token_works_on_an_empty_disk.py` failed before and passes.
