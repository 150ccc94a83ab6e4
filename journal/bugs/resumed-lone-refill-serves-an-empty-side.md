# `refill --alone` served an empty side

## Found by

An independent test of 0.9.1's core, by a model.

## How it showed

The west lost all its disks, and its refill stood still at a cut link. `refill --alone` then succeeded without `--accept-loss`, and the west served no events.

## Cause

A resumed refill skipped the check for logs. The check also counted the empty logs that the first refill had made.

## Fix

The check always runs, and counts only logs that have served. That also covers `--again`, a partial copy and the logs of a refused `--new-cluster`. `held_logs` gained a last field. Logs whose `served` marks are all missing or damaged now need `--accept-loss`, and are still read.

## Test

`SurvivorTest.theEmptyLogsOfARefillThatStandsStillHaveNeverServed` and `faults/refill/resumed_lone_refill_serves_an_empty_side.py`.
