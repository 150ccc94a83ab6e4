# Runs for the throttle's repair

Figures are of their time. Latencies are in ms. Each series had a fresh 32-core AMD EPYC virtual machine that ran nothing else. These are all of the runs, and none had a wrong answer or a failed call.
A script read the move's status and the machine's load once a second beside each.

## Each part

`bin/feedshift bench --scale box --seed 730100 --warm-up-s 15 --baseline-s 20 --after-s 15`, with a final check of 1,000 random feeds. The changes were an early form of [the fix](bugs/move-slows-acknowledgements.md).

| code | move | ack p99: baseline, move | their ratio | page p99, worst 10 s |
| --- | --- | --- | --- | --- |
| 0.5.0 (7803ca8) | 91.1 s | 9.9, 21.2 | 2.14 | 15.6 |
| with turns at the disk | 96.9 s | 9.9, 18.2 | 1.83 | 15.4 |
| with the feedback from latency too | 143.1 s | 10.0, 12.9 | 1.28 | 14.6 |

The feedback was not run without the turns. This is the usual second's ack p99 in each stage:

| stage | 0.5.0 | turns | both |
| --- | --- | --- | --- |
| fetch, with a third of the machine idle and little for the disk | 13 to 14 | 12 to 13 | 10 to 13 |
| build, writing up to 900 MB a second | 14 to 20 | 12 to 16 | 10 to 13 |
| catch-up | 13 to 40 | 12 to 25 | 11 to 14 |
| digests, reading up to 1,400 MB a second | 16 to 25 | 13 to 14 | 12 to 15 |

With turns alone, the catch-up still slowed acks while the processors were half idle and the disk moved under 500 MB a second. I did not find which of its reads or writes does that.
