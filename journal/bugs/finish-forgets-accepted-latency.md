# `finish` forgot that the operator had accepted a slow row store

## Found by

An independent test of the move, by a model, on real processes.

## How it showed

The cutovers stopped for latency, and `cutover` went on. After `finish`, all 16 shards were sent back to the list store.

## Cause

One field held the destination, the hold, two kinds of stop and the acceptance, so each command overwrote the rest.

## Fix

A wish has separate fields for the goal, the stop and the acceptance. The acceptance lasts until the shard has been rolled back. `StoredShard` still writes the old field, so that earlier releases can follow the log.

## Test

`GuardsTest.aFinishLeavesTheLatencyAccepted` and `aCutoverAcceptsTheLatencyThoughAHoldCameBetween`, which fail on 199fe28. `LedgerTest` reads a record of 0.4.0. `faults/move/finish_forgets_accepted_latency.py` passes.
