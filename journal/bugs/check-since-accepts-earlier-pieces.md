# `import --check --since` accepted pieces from before that position

## Found by

An independent test of the clients, by a model, as a lead from reading the code.

## How it showed

A full export and its next piece passed the check with `--since` of the full one, so a warehouse would have loaded its events twice.

## Cause

The check for repeats compared only the pieces of the input with each other.

## Fix

With `--since`, the check fails unless every piece with events goes on from that position. An import itself still takes such pieces, since it saves each event once.

## Test

`InputFilesTest.theCheckFailsIfAPieceIsFromBeforeSince`. There is no script.
