# `refill` refused a side that had lost two log disks

## Found by

An independent test of the log, the mirror and refills in release 0.4.0, by a model.

## How it showed

A partition was down with two empty replicas, and `refill` said that the side had its whole log.

## Cause

Any one replica's answer was enough.

## Fix

It asks for a majority of each partition.

## Test

`RefillAgainIT`. `faults/refill/refill_refuses_a_side_that_lost_two_log_disks.py` fails on 199fe28, and passes.
