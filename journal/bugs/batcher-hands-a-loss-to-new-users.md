# A batcher handed a loss to new users

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

A post through a `Batcher` was lost when every disk was put back. The app went on saving new users' posts as the cluster returned, and 5 and 11 of 60 got 409, although they had lost nothing.

## Cause

A write does not wait until its gateway knows what a restart has kept. Until then the gateway continued the batcher's chain, and so joined the lost position to every token.

## Fix

Such a chain is left `open`, and the write begins another.

## Test

`JoinedSessionsTest.aChainIsNotContinuedUntilItIsKnownWhatARestartKept` fails without it. `faults/clients/batcher_hands_a_loss_to_new_users.py` shows it on real processes.
