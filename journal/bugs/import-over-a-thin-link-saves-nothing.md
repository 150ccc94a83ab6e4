# An import over a thin link gave up every request

## Found by

An independent test of the clients, by a model. The same mistake in the Java client, the gateway and the refill was found by reading them.

## How it showed

Over 1.6 Mbit/s, `import` of 9 MB exited with 3 after 87 s and had no request answered. Release 0.4.0 had no such limit.

## Cause

The fix for [a frozen gateway](import-hangs-on-a-frozen-gateway.md) gave a request of 2 MiB 28 s. Four of them shared the link, so each was given up while its bytes still flowed, and sent again whole. Three other places had a fixed time for a size of their own choosing:

| where | it needed |
| --- | --- |
| the Java client's `save` and `Batcher` | up to 8 MiB in 10 s |
| a refill's copy of the log | up to 6 MiB in 10 s, for each partition |
| a gateway | any body in 60 s, also when nobody else wanted its memory |

## Fix

The sender sizes its requests to the link. `import` starts at 512 KiB, aims at 10 s for each, and sends an eighth after one that got no answer. The Java client starts at the full size, so a write that fits one request stays one unless it times out.
A refill starts at 256 KiB, and doubles while answers are quick. A gateway starts a body's 60 s again with each 64 KiB, and still closes slow uploads while others are refused.

A timeout that watches the upload's progress was considered and not built: socket buffers and tunnels take a whole request at once, so the sender sees none.

`export` times each read, and was sound. The mirror already shrinks its pulls. The Java client's reads keep one deadline, since the app chooses both it and the page's size.

Cost: below about 0.8 Mbit/s an import's first requests are given up once, and what they saved all the same counts as duplicates. A refill takes about five more round trips for each partition.

## Test

`aLinkThatCarriesNoWholeBatchInTimeGetsSmallerRequests` in `TransferTest`, its twin in `RetryTest`, `SlowClientsTest.anUploadThatKeepsComingOutlastsTheTimeLimit` and `ThinLinkTest.aRefillEnds` fail without their fixes.
`faults/importing/import_over_a_thin_link_saves_nothing.py` fails on 0.5.0. It now takes 51 s for 47 s of the link, and 157 s for 124 s at 0.6 Mbit/s.
