# `SlowClientsTest` failed on a starved machine

## Found by

One unexplained 503 in a run of the tests. A model repeated it in two of two runs, with twelve busy loops on four cores.

## How it showed

`aClientThatDoesNotReadIsClosed` got 503 for the page that it meant to leave unread: `no replica could serve the posts and counters (timeout)`, after 2.1 s.

## Cause

Its page has 1.6 MB of text, and a call to a store has 800 ms. A side that is too slow must answer 503, so the set-up depended on the machine's speed.

## Fix

None. A try had the set-up ask again after a 503 that names a timeout. An independent check, by a model, found that to be a loosening:
no other test demands that a gateway's first large page succeeds. So the test is as it was. It has failed only beside other heavy work.

## Test

That test, under the same load.
