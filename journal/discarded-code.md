# Machine code that is discarded when it is needed most

Current.

## How we knew

On separate machines, pages and acks were both slow for a second or two when the list nodes stopped, although neither uses them by then. It gave
the worst window of [run 7](runs/full-scale-runs.md), and I had blamed the emptied page cache.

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

## At `box` scale

Three alternating pairs on a quiet 32-core machine, on an early form of the rehearsed move, with short phases and a final check of 1,000 feeds. No answer was wrong.

| seed | load: default, with | move | worst page p99 in the move | ack ratio |
| --- | --- | --- | --- | --- |
| 501 | 152, 197 s | 44.3, 54.2 s | 9.7, 26.6 ms | 1.21, 6.16 |
| 502 | 94, 188 s | 37.0, 45.7 s | 9.8, 17.8 ms | 1.14, 1.16 |
| 503 | 108, 156 s | 45.2, 39.5 s | 13.6, 13.3 ms | 1.30, 1.09 |

The run with 6.16 looks like a stall of the disk. The options always ran second, which may explain part of the slower loads.

## Decision

**The default stays.** The discards are real, but removing them bought no lower p99, and it cost a tenth of the serving CPU. So I have not shown that they make
the slow seconds. Commit 21589b6 has the options, and the next one removes them.
