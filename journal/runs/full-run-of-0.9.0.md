# A full run of 0.9.0

## The questions

- A row machine needs about 390 CPU-seconds for a move. Do four cores each, with this release's builds, bring it to 120 s?
- Most slow seconds of 0.8.0's run were those of starved load machines. Do 18 a side, in place of 12, leave the pages under 30 ms?
- With the new flow control, how long do the load and the catch-up after a minute's partition take at the full rates?

One machine cannot carry those rates or that data. All of them share one loaded history.

## The method and the figures

**The move ends with right answers and no failed call. Pages have a p99 of 22 ms over the run, but miss 30 ms in their worst 10 s. The move and the acknowledgements miss their floors too.** This is one run.

It was `bench --scale full --seed 903117` at 21038ff, a little before release 0.9.0's last fix, through [`machines/run`](../../docs/benchmark.md#separate-machines): 2.2B entries, 300,000 events and 20,000 pages a second.
Nodes had `deploy`'s defaults but for `--write-gateways 3`, TLS between them and [tuned machines](../../docs/deploying.md#tuning-a-machine), and did not run as root. [full-0.9.0.json](full-0.9.0.json) is its last line, and [full-0.9.0.svg](full-0.9.0.svg) its plot.

The **374** cores were small shared virtual machines with 4 GiB a core, in two sites 60 ms apart, taken as they came. Each site had 11 log nodes of 3 cores, 15 row nodes, 10 list nodes and 12 gateways of 4, and 3 control nodes of 2.
Another 36 machines sent the load. They lost 0.07 to 0.85 cores to their hosts on average, and up to 2.2 at times. Six of them had failed the check before the run, and were kept. Bare messages were not timed.

| | baseline | move | `finish` | after | floor |
| --- | --- | --- | --- | --- | --- |
| page p99, worst 10 s | 26 | **31** | **34** | **35** | 30 |
| page p50, p99 and p99.9 | 6, 20, 39 | 7, 22, 43 | 7, 28, 53 | 8, 24, 51 | |
| pages that needed no gather | 99.1% | 98.9% | 98.6% | 98.8% | 95% |
| p50 and p99 of the other pages | 8, 24 | 9, 26 | 12, 37 | 13, 33 | |
| ack p99 | **39** | **63** | **48** | **46** | 25, and 1.25 times the baseline's |

In the worst 10 s, the slow pages spent nearly all of their time outside the gateways, where the load machines' own waits count too. The move slowed acknowledgements by **1.64** times.

| | | floor |
| --- | --- | --- |
| wrong answers and failed calls | 0, in 18.2M checked answers | 0 |
| the move | **144 s** | 120 s |
| longest delay of a read by a cutover | 327 ms | 1 s |
| longest time until an event shows | 1.1 s | 3 s |
| loading the history | **612 s** | 480 s |

## The first round

Both rounds ran once, at 21038ff5, on 518 cores with the load machines. Every question got a miss for an answer.

| | 0.8.0 | this run |
| --- | --- | --- |
| cores, without the load machines | 344 | 374 |
| page p50 and p99 over the run, ms | 7.6, 19.3 | 6.8, 22.0 |
| the worst 10 s | 56 | 35 |
| the move, s | 200 | 144 |
| ack p99 in the baseline and the move, ms | 144, 75 | 39, 63 |
| the load, s | 687 | 612 |
| a cutover's longest delay of a read, ms | 76 | 327 |

**A part of the gain is not the code's.** Row machines had four cores in place of three, and there were 36 load machines in place of 24. No run of 0.8.0 on the same machines tells the two apart.

- **Slow seconds still follow the load machines.** The page p99 was over 30 ms in 68 of the two sides' 778 seconds. In 63 of those, the generator's own schedule lagged by over 4 ms.
  The worst window's slow pages spent 81 ms outside the gateway, 32 in the generator and under 1 in the gateway. My guess that more load machines would end this was wrong: their hosts took up to 2.2 cores from one.
- The eviction's stall did not come back.
- Log leaders handed over for a starved host 103 times, where 0.8.0's did so 18 times.
- **The sides share the load unevenly.** Together they took about 1.6M events a second, until the west had sent its half after about 365 s. The east then went on alone.

## The second round

It began with a rollback after `finish`, which took 194 s with no traffic. [Its last line](full-0.9.0-faults.json) has `wrong` 301, all of them `behind`, and no failed call.

- **The catch-up took 13.7 s,** where 0.8.0's took 16.5 and a trial on 96 cores took 6. The partition began 34 s into the move. The east had caught up about 4 s before the west.
  Meanwhile the median acknowledgement took 60 to 130 ms, and the p99 of single seconds reached 334. The worst 10 s of pages had 40 ms in the east and 37 in the west.
- The move took 146 s, with the partition in it and a nearly full list store. Release 0.8.0's second move took 526 s.
- **An emptied log node was ready after 187 s.** It had 20 GB and no archive, and was stopped cleanly just as the move ended. The traffic ended 120 s later, so the last third ran without it.
  Pages had a p99 of 23 ms in their worst 10 s meanwhile, and acknowledgements one of 54. I did not time when its groups were back to three voters.

## Next

1. Replace starved load machines before a run, and time bare messages beside it. Only that shows what is left of the pages' miss.
2. Find why one side loads more slowly than the other.
3. Log machines were the busiest in the move, at about 90%. They probably still hold back acknowledgements and the catch-up.
