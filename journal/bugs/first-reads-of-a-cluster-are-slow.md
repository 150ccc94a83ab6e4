# Reads in a new cluster's first seconds take over a second

## Found by

A `chaos` run of release 0.4.0, by a model. [The earlier entry](../cold-start.md) has that run.

## How it showed

`chaos --seed 1469725491 --minutes 0.02 --faults FREEZE`, on four cores of a busy machine, had 158 reads of over a second. All began in the first four seconds, and none failed.

## Cause

Eighteen processes load and compile their code at once. The time is spread over every stage of a read, and a fifth to a third of it lies outside `Server-Timing`, in HTTP code or in the client.

## Fix

None; it is open. Two tries had each gateway make 480 calls to itself before it said that it was ready: reads of every kind, and writes that are refused whole.

| try | reads over a second, in each run |
| --- | --- |
| none | 158 |
| over a real socket, with the app token | 2, 0 |
| in the process, with a pass through the HTTP codec, and counted as no requests | 27, 12, 29 |

So a rehearsal removes most of it, but neither try kept the promise, and neither is in the product. The rest probably comes from appends, steps and the move, which cannot be rehearsed without saving events.
The first try is the one to go on from. It needs a token and TLS for a gateway to call itself, and its calls must stay out of the latencies that control acts on.

## Test

The `chaos` command above shows it on four cores.
