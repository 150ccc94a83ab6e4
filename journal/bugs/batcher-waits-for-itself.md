# A batcher waited for itself

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

A callback that added an event to a full batcher never returned, and no future ended after it.

## Cause

Callbacks run on the only thread that empties the queue. `close` from a callback waited for that thread too.

## Fix

Neither call waits on the batcher's own thread. A callback may also add while another thread is closing the batcher.

## Test

The client's `SessionsTest.aCallbackMayAddToAFullBatcherAndCloseIt` times out on 199fe28. `faults/clients/batcher_waits_for_itself.py` passes.
