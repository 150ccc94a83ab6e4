# `vouch` exited with 3 although it had worked

## Found by

A run through the runbook on real processes, by a model.

## How it showed

Once, soon after a restart of a whole side, `vouch` said that control had no leader. The side served a few seconds later.

## Cause

The command repeated its word for 15 s, but asked for the outcome only once. A leader gives none while it records a change, hands over or is slow. Which of these it was is not known.

## Fix

It repeats both until it has an outcome, so a new leader gets the word too.

## Test

`VouchTest` has a leader that gives no outcome the first time.
