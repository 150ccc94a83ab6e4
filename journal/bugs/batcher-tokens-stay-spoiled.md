# A batcher's tokens told every user of another's loss

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

After one of its events was lost with a data center, every later token of a `Batcher` gave 503 and then 409, for ever.

## Cause

The batcher kept one session, and only a read clears a loss.

## Fix

Each batch got a new session, which was [too little](batcher-token-forgets-the-users-earlier-write.md). An `Error` in a batch now also fails its futures, where it ended the batcher's thread.

## Test

The client's `SessionsTest.aBatchTakesOverNothingFromEarlierOnes` fails on 199fe28. `faults/clients/batcher_tokens_stay_spoiled.py` passes.
