# `SlowClientsTest` failed on a starved machine

## Found by

One unexplained 503 in a run of the tests. A model repeated it in two of two runs, with twelve busy loops on four cores.

## How it showed

`aClientThatDoesNotReadIsClosed` got 503 for the page that it meant to leave unread: `no replica could serve the posts and counters (timeout)`, after 2.1 s.
`unreadLargePagesHoldOthersBackOnlyBriefly` met the same 503, and had been changed to pass over it for up to a minute.

## Wrong guesses

At first we blamed the page's 1.6 MB of text, and the 800 ms that a call to a store has. A try had the first case ask again, which an independent check by a model found to be a loosening, so it was undone.
The second case kept its retry.

## Cause

The test's stand-in for a store was slow, and not the gateway. For each of a gather's 50 posts, `FakeStore` encoded all 50 events again, with 32 KiB of text each, only to count them.
A page takes about six gathers. All stand-ins share one lock, so the calls for the feed and the cut waited too, and the gateway's hedges and retries lengthened that queue.
The gateway was right to answer 503 for stores that took so long.

We timed the stand-in's gathers within the two cases, on three cores of a shared machine, with the retry taken out:

| stand-in | busy loops | CPU a gather | allocated a gather | slowest gather | cases that failed |
| --- | --- | --- | --- | --- | --- |
| before | 0 | 146 ms | 250 MB | 757 ms | 1 of 2 |
| before | 9 | 150 to 220 ms | 310 to 350 MB | 3,760 ms | 6 of 6 |
| after | 0 | 3 ms | 9 MB | 25 ms | 0 of 2 |
| after | 9 | 2 to 3 ms | 9 MB | 122 ms | 0 of 10 |

## Fix

`FakeStore` encodes the events once for a gather, and stops making bodies once the answer is full. Its answers are the same, and the product has not changed.

The retry is gone. Every page must get 200 until one gets 503, and that one must say `too many large answers`. No limit, time or size in the test has changed.

## Test

That test, under the same load. The whole class also passed once beside nine busy loops.
