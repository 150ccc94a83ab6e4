# Reads in a new cluster's first seconds took over a second

This bug is smaller than it was, and still open on a busy machine.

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

Java's ahead-of-time cache is untried: it needs a training run for each build and each JDK.
A gateway is ready about 2 s later on four shared cores, and 10 s at most. It answers calls meanwhile.

## Test

`GatewayWarmupTest` fails if a gateway is ready before it has read. `SlowClientsTest` no longer reads its large page beforehand, and starts a gateway that warms itself.
`faults/reads/first_reads_of_a_cluster_are_slow.py` passed, in all of its three runs.

## What was left in 0.6.0

At 744e8a8 and f02c9f2, `chaos` still failed on four cores with seeds 1469725491 and 930107151, also on an idle machine. One to three reads took up to 1.6 s, in the second and third second.

### Cause

Most of those reads had a viewer or a session, and `Server-Timing` put 0.5 to 1.2 s of each under `later_cut`: they waited for a write to become visible. Reading an empty cluster had warmed nothing on that way.
In its first step a list node loaded 300 classes, built every codec of the log's calls, and interpreted the whole derivation, on one thread with a small share of full cores.
It trailed by over 500 ms, so control no longer counted its copies as live, and the gateways logged "no longer ready" for 1.5 s. Elections, leaders' moves and connections played no part.

### Fix

At its first start on a folder, a log, list or row node takes 300 steps of made-up events through the derivation, and is ready only afterwards. `StoreWarmup` does so on stores of its own, with no disk or network.
A store node also reads pages from them and digests them. A later start skips this, since its replay runs the same code, and a restart under load has no time to spare.

The machine's load average was 70 to 200, and single runs differed too much to compare. So the last tries gave the two data centers of one cluster different settings. These are the reads of the first 4 s, one run each:

| one side against the other | mean, ms | slowest, ms | longest `later_cut`, ms |
| --- | --- | --- | --- |
| the rehearsal, against none; both with huge pages | 118, 174 | 340, 1,276 | 178, 1,169 |
| the same with sides swapped, and seed 1469725491 | 176, 222 | 562, 742 | 177, 629 |
| transparent huge pages, against none. They saved 2 to 9% of the processor time; not kept | 101, 105 | 327, 415 | 222, 210 |
| compiling after 60 calls, against 200; not kept, since that side failed in its first move | 137, 126 | 462, 823 | 41, 705 |

Those runs lacked the rehearsal's codecs and digests. Two more tries were on whole clusters. Compiler threads at niceness 5 made it far worse, with 37 slow reads.
A method handle's `CUSTOMIZE_THRESHOLD` of -1 was meant to generate fewer classes, and generated more.

A first `local up` on two busy cores took 65 s in place of 59, in one run each. A list node keeps up to 3 MB outside its budget.

Raft's appends, the mirror, a gateway's writes and control's part of a move are still cold. Eighteen nodes and the client, which takes a third, fill four slow cores for over 7 s. So a starved machine can still hold a read for a second.

### Test

`StoreWarmupTest` checks the rehearsal, and `AdminIT` that a node is ready only after it. `faults/reads/first_reads_of_a_cluster_are_slow.py` now tries both seeds.
It passes only at times, and was not run whole. These are all the runs of `chaos` with the finished rehearsal, on four cores. None had an idle machine.

| seed | length | the machine's load average | reads over a second |
| --- | --- | --- | --- |
| 930107151 | no faults | 170 | none; the slowest took 0.4 s |
| 930107151 | whole | 109 | 15, up to 1.4 s. Two waited for a cut in the second second, and the rest came with the first move |
| 1469725491 | whole | 53 | none |
| 362581200 | whole | 66 | 4, up to 1.3 s, from the fifth to the seventh second. They waited at every stage |

Every other promise held in all four. Next to try are a rehearsal of appends and of a move, and less work for each message on the log nodes, which take two fifths of the cores.

## Where the time goes in 0.9.1

Seed 1799481684 ran on four cores of a machine with a load average of over 100, while each thread's processor time was sampled.

| calls a second | the cores' use in the first 6 s | median read in each of the first 8 s, ms | slowest, ms |
| --- | --- | --- | --- |
| 300, the default | 94% | 80 to 264 | 816 |
| 300 | 90% | 112 to 278 | 1,223, so the run failed |
| 300 | 96% | 84 to 550 | 1,620, so the run failed |
| 100 | 92% | 29 to 82 | 290 |

**Readiness is not what is missing: the cores are full.** The first second was among the best, and the cores stayed full until the first fault. The slowest reads came from the third to the seventh second, in the first move of `chaos`, and waited at every stage.

No thread stands out. The client takes a fifth of the time, the log and control nodes a third, and all nodes' compilers about a tenth. A third of the calls took as much of the cores, so most of the cost is that of each cut and each message.
In that run the longest stop of a process was 81 ms, which rules out collections.

Nothing was changed. More rehearsal could save only the compilers' tenth, and a lower default rate would only make the test easier. It needs cheaper cuts, or fewer processes on a small machine.

## Where the time goes in 0.12.0

One run with seed 930107151, on four cores of an overloaded machine, had 25 reads of up to 1.4 s. The cores were full for the first 8 s. The log and control nodes took 37% of them, the client 29%, the gateways 17% and the stores 15%.

**With no traffic at all, the nodes took 1.5 of the four cores.** In the simulation, an idle cluster of 24 nodes makes 1,900 calls a second. They are of nineteen kinds, and the largest is a fifth, so no single saving would do.
The client sent only about 200 of its 300 calls a second, so a cheaper client would first of all send more. Nothing was changed.
