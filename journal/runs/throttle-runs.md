# Runs for the throttle's repair

Figures are of their time. Latencies are in ms. Each series had a fresh 32-core AMD EPYC virtual machine that ran nothing else. These are all of the runs, and none had a wrong answer or a failed call.
A script read the move's status and the machine's load once a second beside each.

## Each part

`bin/feedshift bench --scale box --seed 730100 --warm-up-s 15 --baseline-s 20 --after-s 15`, with a final check of 1,000 random feeds. The changes were an early form of [the fix](../bugs/move-slows-acknowledgements.md).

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

## Looking for 0.5.0's slow pages

da8c6ac had given a worst page p99 of 32.8 and 21.0 with these seeds. The options were `--baseline-s 30 --after-s 25`, with a final check of 1,000 random feeds.

| seed | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | where | page p99 of the move's first second |
| --- | --- | --- | --- | --- | --- | --- |
| 730102 | 91.8 s | 9.2, 60.4 | 6.56 | 17.5 | the move's start | 47 |
| 730101 | 103.3 s | 10.6, 22.4 | 2.11 | 14.6 | the cutover | 27 |

Neither repeated its figure. While the copies were digested, no second's page p99 was above 20, so the later list digests are not the cause in these runs.

## The fix, before its gentler start

`bin/feedshift bench --scale box --seed N --baseline-s 30 --after-s 20` at 33a57fe, with the whole final check.

| seed | move | ack p99: baseline, move | their ratio | page p99, worst 10 s | page p99 of the move's first second | CPU time withheld by the host |
| --- | --- | --- | --- | --- | --- | --- |
| 730100 | 222.1 s | 11.6, 14.1 | 1.22 | **41.7** | 73 | 78 s |
| 730101 | 223.5 s | 11.7, 13.1 | 1.12 | **69.6** | 122 | 27 s |
| 730102 | 161.6 s | 13.2, 13.1 | 0.99 | 20.6 | 46 | 54 s |

- **The median ack ratio is 1.12.** The baselines were higher than in other series, which flatters it. Against their usual 10, it would be 1.3.
- **The move takes 1.6 to 2.5 times as long:** 143 to 224 s in these four runs, against 85 to 104 for 0.5.0 and 116 to 163 for 0.3.0. This machine was also slower, and loaded in 103 to 128 s.
- The pace was at 0.03 for long stretches. In two runs one side ended 30 to 50 s after the other, likely because its control also backs off for the other side's work on the same machine.
- **Two runs missed the page's floor of 30.** In all three, the worst window held the move's first second. The next worst figures were 28.7 and 24.1, in the 3 s of `finish`.
- No other release ran on this machine, and `stars` and `app` were not run.

## The move's first second

`bench --fraction 0.005 --rate-factor 10 --page-factor 10 --memory-gb 32 --seed 1 --warm-up-s 15 --baseline-s 4` has the rates of `box`. A patch of 33a57fe ended each run 7 s into the move, before any final check,
so these have no count of wrong answers or failed calls. The three settings took turns. Each figure is the worse data center's.

| the pace starts at | page p99 of the first second | ack p99 | page p99 of the worst later second |
| --- | --- | --- | --- |
| 0.3 | 54, 116, 45 | 65, 116, 67 | 22, 17, 15 |
| 0.02, and rises by 15% each 250 ms | 25, 16, 13 | 30, 21, 20 | 15, 15, 15 |
| 0.03, and rises by 50% | 16, 12 | 22, 19 | 15, 13 |

The last was taken, since it costs about a second. It has not been through a whole run here.
