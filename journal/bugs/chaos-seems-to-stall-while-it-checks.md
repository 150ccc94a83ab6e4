# `chaos` seemed to stall in its last step

## Found by

A `chaos` run at f02c9f2, by a model.

## How it showed

With seed 1469725491 on four cores, nothing followed "reading everything from the list store" for two minutes, and the run was stopped.

## Cause

The cluster had not stalled. In a rerun on 0.6.0 those reads ended after 7 s. The command then saved its 83,684 calls for 13 s and checked them for 92 s, and said nothing of either.

## Fix

It prints a line when it begins to save and check.

## Test

None: only the output has changed. That rerun reached its verdict after 7 min 11 s.
