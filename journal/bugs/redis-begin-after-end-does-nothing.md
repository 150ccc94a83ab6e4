# `move.py begin` after `end` did nothing, and exited with 0

## Found by

An independent test of the clients, by a model, as a lead from reading the code.

## How it showed

A second move, as after a rehearsal, seemed to begin, but its copy was refused.

## Cause

`begin` sets the stage only if there is none, and did not look at what was there.

## Fix

It fails, and says how to begin a move to a new cluster. Beginning anew by itself would count changed likes twice in the same cluster.

## Test

The script `redis_begin_after_end_does_nothing`.
