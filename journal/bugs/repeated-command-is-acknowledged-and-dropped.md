# A command like an earlier one got 202 and was dropped

## Found by

An independent test of this release's fixes to the move, by a model, on real processes.

## How it showed

One client sent `start`, `rollback` and `start`, the last through the other gateway. It got 202, and the shards stayed `idle`. No release had this.

## Cause

The first version of [the order of commands](paused-gateway-replays-old-start.md) made a command's id from its content and from the last command that its gateway knew of. The second gateway's status was a moment old, so the two starts had one id, and the second passed for a repeat.

## Fix

The id also has a random nonce, which the gateway draws for each request. A client that repeats its own request, as `migrate` does, gives the nonce itself.

## Test

`HeldUpCommandsTest.aCommandLikeAnEarlierOneIsNotTakenForItsRepeat`. Without the nonce in the id, the second `start` is missing from the audit trail. `faults/move/repeated_command_is_acknowledged_and_dropped.py` passes.
