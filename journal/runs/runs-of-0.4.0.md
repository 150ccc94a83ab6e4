# Every run of 0.4.0

Figures are of their time. Latencies are in ms.

## Separate machines

All had full rates, and `machines/run` on 290 cores in two sites 60 ms apart. Each side had 11 log and 15 row machines of 3 cores, 3 control machines of 1, and 16 of 4 cores for list nodes and gateways.
A first try of the script, on 26 small machines, was stopped before its final check and gave no figures.

| run | commit, seed | data | lists + gateways | bare pages: p99 of the worst 10 s | page p99 of the worst 10 s: baseline, move, after | ack p99: baseline, move | move | failed calls | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| r1, `--no-throttle` | d0ef8be, 11 | half | 10 + 6 | 21 to 28 | 73, over 1% failed, the same | 60, 148 | 233 s | 144,979 | 0 |
| r2 | 90a75be with trial switches, 12 | a fifth | 10 + 6 | not run again | 430, 89, 186 | 108, 249 | 138 s | 10,551, all in the warm-up | see below |
| r3 | r2's second round, with a compiler flag | 0.27 and more | 10 + 6 | | | | about 148 s | | stopped before its check |

- **r1** had the prototypes, and none of the rest. Some of its failed reads came from experiments on the running nodes: thread priorities and a profiler. They cannot be told apart from the others.
  It showed [where a page's time goes](../page-tail.md).
- **r2** changed a switch every 12 s in its baseline and after the move, so its latencies are of no one setting. It showed [the compiler's stalls](../compiler-stalls.md) and [the pace's faults](../pace.md).
  The fetch took 26 s, and the builds ended at 45 s. The other 93 s were catch-ups, digests and waves of cutovers, which led to [early digests](../early-digests.md) and [shadow reads](../shadow-reads.md).
- **r2's final check counted 10,802 wrong answers, and proves nothing either way.** r3's traffic was started by mistake while it ran, and wrote events that it did not know.

### f1: all of the data, with one list copy of the content

Seed 21, default settings, 8 list nodes and 8 gateways. It began at 75028a5, and the row and control nodes were restarted on d3dc6e2 while the history loaded, so it is of no one commit.
The hosts were busy: the worst 10 s of bare pages had a p99 of 34 and 167 on the list machines, and 38 and 44 on the row machines. Loading took 998 s.

**It moved 2.13B entries in 312 s, and failed about 320,000 calls.** I gave the machines back before I had the merged result. Ten of the twelve load machines' own counts were kept:
0 wrong of 21.0M answers, no refused write, 6,746 writes unanswered within 2 s, and 261,191 failed reads.

| seconds into the move | east | west |
| --- | --- | --- |
| the fetch ends, 8.2 GB on each row node | 87 | 116 to 127 |
| the last row copy has caught up | 213 | 265 |
| the cutover | 243 | 312 |

- **The log's pace sat on its floor throughout the fetch,** with its machines 1.7 to 2.4 of 3 cores busy. Ack p99 was 85 to 140 in the east, against 55 to 90 before and after.
- **One slow log machine cost the west 40 s.** Its part of the replay is fixed, and does not pass to the other replicas of its partitions.
- **Builds took 52 s on the fastest row machines, and twice that on the slowest,** with 2.0 to 2.2 of 3 cores busy. They got a fourth builder.
- **Most calls failed because of two list nodes with content.** Reads and live events alone kept each 2.6 of 4 cores busy. From second 165 their hosts took 1.1 to 1.6 cores. They fell seconds behind,
  so reads got 503 and writes were held back. I first blamed the digests, but the worse node had finished its own by then. No other node could answer for them, which is the case for a second copy.
- **The fullest list nodes lost their pins** on the content shard, which they digested last, and those shards were verified again. Content now goes first. That was not measured alone.
- **After `finish`, row machines were 2.1 to 2.6 of 3 cores busy.** Page p99 was 55 to 85 in the east, with 600 as the page cache was dropped, and one burst of failed reads 15 s later whose cause I did not find.

### f2: all of the data, with two list copies of the content

[Another entry](figures-of-0.4.0.md) has its figures: no wrong answer, no failed call, a move of 311 s, and a worst page p99 of 203. It had fresh machines, and a24af86 on every node.
To save machine time, the generator was restarted once the history had loaded, with phases of 40 s for 120, and the list machines were removed after `finish` had stopped their nodes.
So it saw a third as much of the row store as f1. The list nodes' last changes, dd2fe22 and 6880532, came after it.

| seconds into the move | east | west | the plan |
| --- | --- | --- | --- |
| the fetch ends, 8.0 GB on each row node | 75 to 80 | 100 | 84 |
| the builds end | 144 to 176 | 161 to 243 | 182 |
| the copies have caught up | 157 to 204 | 178 to 279 | 210 |
| the cutover | 230 | 311 | 239 |

- **The second copy did what it was for.** List machines were 1.3 to 2.3 of 4 cores busy, where those with content had been 2.6 to 3.0. One lost 1.4 cores to its host for two minutes, and no call failed.
  The machines differed too, so this is not a clean comparison.
- **The fourth builder shows no gain.** From the end of the fetch, builds took 61 to 142 s, against 54 and more in f1. It needs a trial on one machine.
- **The slowest row machine sets the time.** The west's was 33 s behind the next, and its shards wait for a third copy for up to a third of the replay.
- **The time left rises during the builds,** since the progress stands almost still for 30 s until the first shards are built.
- **The move's worst 10 s were outside the gateways:** the slowest pages spent 161 ms there and 32 in the generator. That points to a stalled load or gateway machine.
- **The run's worst 10 s followed the drop of the page cache,** with 122 ms in the gather and 77 in the row.

What I would try next, by expected gain:

| step | bound |
| --- | --- |
| sort and build while the fetch runs, when row machines have a core free | 60 s or more, since the two now follow each other |
| let a slow log node's part of the replay pass to its other replicas | 20 to 40 s in the west, in both runs |
| digest a row copy as it is written | 20 to 25 s |
| fewer content nodes to a page, and cheaper calls on row nodes, which are 2.0 to 2.3 of 3 cores busy | the page's tail; not estimated |

## One machine

The release's runs were `bench --scale box --seed N` on a 32-core AMD EPYC virtual machine, on default settings and not as root. None had a wrong answer or a failed call.
These `standard` runs alternated, with `--baseline-s 30 --after-s 20`. Each release used its own generator.

| release, seed | page p99, worst 10 s | move | ack p99 in the baseline and the move | their ratio |
| --- | --- | --- | --- | --- |
| 065056b, 48311 | 14.8 | **83 s** | 9.9, 20.2 | **2.05** |
| 065056b, 48312 | 14.5 | **74 s** | 9.0, 16.1 | **1.79** |
| 065056b, 48313 | 15.3 | **88 s** | 9.4, **58.9** | **6.26** |
| 0.3.0, 48311 | 15.2 | 152 s | 9.3, 13.0 | 1.40 |
| 0.3.0, 48312 | 15.0 | 116 s | 9.3, 12.4 | 1.33 |
| 0.3.0, 48313 | 14.3 | 163 s | 8.9, 13.8 | 1.55 |
| floor | 30 | 60 s | 25 | 1.25 |

These ran at 6880532, with phases of 20 to 30 s. The last was on another machine, which had some other work.

| shape, seed | page p99, worst 10 s | move | ack p99 in the baseline and the move | their ratio |
| --- | --- | --- | --- | --- |
| `stars`, 24391 | 19.6 | 99 s | 9.6, **51.2** | **5.33** |
| `app`, 16405 | 15.0 | 78 s | 9.8, 21.0 | **2.14** |
| `app`, 48401 | **47.6** | 117 s, where the plan gave 88 | 15.9, **37.1** | **2.33** |

These earlier ones had the list store's new limit and 0.3.0's pace, at ab07018, with `--baseline-s 40 --after-s 30`. None had a wrong answer or a failed call.

| shape, seed | move | page p99, worst 10 s | ack p99 against the baseline |
| --- | --- | --- | --- |
| `standard`, 15375 | 125 s | 13.3 | 1.31 |
| `stars`, 22533 | 259 s | 41.0 | 1.78 |
| `app`, 25193 | 140 s | 15.1 | 1.18 |

**The new pace made acks worse on one machine:** 1.79 to 6.26 times the baseline's, against 1.33 to 1.55. The likely cause is that nothing but the disk probe and idle time holds the move now, and the probe's constants
were chosen on a model. That is not shown. In the `app` run with seed 48401, acks were worst in the move's first 5 s and in the builds. The probe saw the stalls, and held the east's pace at its floor of 0.1,
yet ack p99 stayed near twice the baseline's. So resting the builders' threads may not bound their direct writes. I would try a limit in bytes on those, and a low first pace.

## The promises

A recorder and checker that share no code with the project ran under faults and commands, and `chaos` ran with the same seed. The checker also plants errors in real answers, and caught 99.5% of them.

| commit, seed | the checker: reads, writes, faults | result | `chaos` |
| --- | --- | --- | --- |
| df37fc5, 101 | 74,447, 15,653, 11 | all held | not run |
| ab07018, 1292714014 | 198,548, 41,127, 18 | all held | all held in 66,148 answers |
| 7dd7552, 1469725491 | 149,074, 30,033, 18 | all held | **failed:** 12 right answers [took over a second](../cold-start.md) in the first 3 s |
| 998ac3c, 383226891 | 147,969, 29,749, 18 | all held | all held in 73,059 answers |
| 6880532, the last change to the code; 2515616927 | 142,012, 27,865, 17 | all held | all held in 71,976 answers, and in 69,702 with the seed that had failed. That was on a quieter machine, and mends nothing |

Its trials found three faults. A refill passed over a deleted segment and lost 4,221 events, and a list node's rebuild in a partition overfilled the other side. Both are fixed, and have tests.
Deletes in a full list store are [still slower than in 0.3.0](../list-budget.md#limits). When both sides had filled while parted, 12 reads got 503 after the link returned in one trial, and none in another.
A post's first edit leaves its original text in the list store, where it counts as live.
