# A refill beside a dead gateway hid later losses

## Found by

An independent test of 0.9.1's core, by a model.

## How it showed

A lone side was refilled while one gateway was down. After a later restore, a session got 200 without its lost write.

## Cause

A refill that inherited no eras looked like an upgrade from before 0.6.0, and waited for every gateway before it began one. Sessions had no stamps meanwhile. A join did the same.

## Fix

Such a refill records a first era with its first cut.

## Test

`SurvivorTest.aLoneRefillBesideADeadGatewayHasAnEra` and `faults/refill/lone_refill_beside_a_dead_gateway_hides_later_losses.py`.
