# Reads in a new cluster's first seconds took over a second

## Found by

A `chaos` run of release 0.4.0, by a model. [The earlier entry](../cold-start.md) has that run.

## How it showed

`chaos --seed 1469725491 --minutes 0.02 --faults FREEZE`, on four cores of a busy machine, had 158 reads of over a second. All began in the first four seconds, and none failed.

## Cause

Eighteen processes and the client ran cold code at once, and that filled all four cores for five seconds. Elections and first cuts played no part: a slow read waited at every stage.
In the first 2 s the log and control nodes took 2.9 s of processor time, the client 2.6, the gateways 1.6 and the stores 1.1. Three tenths of it was the compilers', and the client's optimizing compiler alone took 0.7.

## Fix

Before it is ready, a gateway makes 1,000 calls to itself over loopback, four at a time: reads of every kind, in a session, and writes that are refused whole. That warms its own HTTP code and the read paths of control, the log and the stores.
The calls use a random token that lives only in the process and only that long, and count in no request metric.

| try | reads over a second, in each run | slowest read |
| --- | --- | --- |
| none | 158, 8, 215 | 3.2 s |
| 480 calls in the process, with no socket | 27, 12, 29 | |
| 1,000 calls over a socket | 0 | 0.77 s |
| the same, and the quick compiler for `chaos`; [not kept](../changed-tests.md) | 0 | 0.66 s |
| that, and a fifth of the compiler's thresholds on every node; not kept | 0 | 0.63 s |

The paths that save events cannot be rehearsed, so the first two seconds still fill four cores. Java's ahead-of-time cache is untried: it needs a training run for each build and each JDK.
A gateway is ready about 2 s later on four shared cores, and 10 s at most. It answers calls meanwhile.

## Test

`RehearsalTest` fails if a gateway is ready before it has read. `SlowClientsTest` no longer reads its large page beforehand, and starts a gateway that warms itself.
`faults/first_reads_of_a_cluster_are_slow.py` passes, in all of its three runs.

At 744e8a8, `chaos --seed 1469725491` failed on four cores of a busy machine: one of 30,688 reads took 1.05 s, in the second and third second. Seed 930107151 failed there on two such reads, of up to 1.6 s. Neither run was traced.

At f02c9f2, seed 930107151 failed again on three such reads, with most of the machine idle. Seed 1469725491 gave no verdict: its last step, the reading from the list store after a refill, had not ended after two minutes, and the run was stopped. The cause is not known.
