# A closed watcher went on for a minute in an outage

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

With its gateway down, a watch ended 57 s after its close, and threw.

## Cause

The close reached only an open answer, and not the tries to open one.

## Fix

In TypeScript the signal reaches each attempt and each pause. In Java a close interrupts the thread while it calls a gateway for that watch, and the watch takes the interrupt back before it returns.

## Test

`WatchTest.inAnOutageItHoldsUpNoWriteAndEndsWithItsClose`, its twin in `watch.test.js`, and the script `closed_watcher_goes_on_for_a_minute_in_an_outage`.
