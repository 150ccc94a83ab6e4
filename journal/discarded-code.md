# Machine code that is discarded when it is needed most

## How we knew

On separate machines, pages and acks were both slow for a second or two when the list nodes stopped, although neither uses them by then. It gave
the worst window of [run 7](full-scale-runs.md), and I had blamed the emptied page cache.

The optimizing compiler leaves out each branch that has not been taken yet. When one is, the method is discarded, and runs slowly until it is compiled again. A move is a series
of such firsts. With `-Xlog:deoptimization=debug,jit+compilation=debug`, these optimized methods were discarded in one second:

| moment | node | default | with every branch compiled |
| --- | --- | --- | --- |
| the first scan of old entries | log | 7 | 0 |
| the first real reads, [after a rehearsal](rehearsal.md) | row | 47 | 0 |
| the list nodes' connections close | gateway | 17 | 1 |
| the same | log | 9 | 2 |

The second column has `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. Most of the rest came from guessed types, so later runs add `-XX:-UseTypeSpeculation`.

## On 36 one-core machines

At cd900fe, with 500 pages a second in each data center. One side had the options, and the next run swapped the sides. The first pair's east had a machine that
stalled for long stretches, with or without them, so only its west is shown. Times are the worst second's page p99, in ms.

| side | the move: default, with | `finish` and the second after: default, with |
| --- | --- | --- |
| first pair, west | 23, 18 | 79, 53 |
| second pair, west | 23, 19 | 13, 15 |
| second pair, east | 20, 22 | 19, 14 |

In the second pair the options cut the row nodes' optimizing compiler from 89 to 72 CPU-seconds, and left the backfill's 47 as they were. Serving cost more: 118 against
108 CPU-seconds on the gateways' loops, and 60 against 53 on the row nodes' network threads.

So the discards are real, but these runs do not show that they make the slow seconds.
