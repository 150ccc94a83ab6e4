# `SlowClientsTest` failed on a starved machine

## Found by

One unexplained 503 in a run of the tests. A model repeated it in two of two runs, with twelve busy loops on four cores.

## How it showed

`aClientThatDoesNotReadIsClosed` got 503 for the page that it meant to leave unread: `no replica could serve the posts and counters (timeout)`, after 2.1 s.

## Cause

The test. Its page has 1.6 MB of text, and a call to a store has 800 ms. A side that is too slow must answer 503, so the set-up depended on the machine's speed.

## Fix

The set-up asks again, on a new connection, after a 503 that names a timeout. Any other answer fails the test. What it checks of the unread page is unchanged. `RehearsalTest` still checks that a gateway has read before it is ready.

## Test

That test, under the same load.
