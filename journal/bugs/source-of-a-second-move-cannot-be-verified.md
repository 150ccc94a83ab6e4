# The source of a second move could not be verified

## Cause

Control gave `verify` only to the move's target, which has no copies after a rollback.

## Fix

While all target shards are idle, the command goes to the source's shards, and `migrate verify --wait` follows those.

## Test

`faults/source_of_a_second_move_cannot_be_verified.py` passes.
