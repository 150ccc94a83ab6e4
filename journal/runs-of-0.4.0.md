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
  It showed [where a page's time goes](page-tail.md).
- **r2** changed a switch every 12 s in its baseline and after the move, so its latencies are of no one setting. It showed [the compiler's stalls](compiler-stalls.md) and [the pace's faults](pace.md).
  The fetch took 26 s, and the builds ended at 45 s. The other 93 s were catch-ups, digests and waves of cutovers, which led to [early digests](early-digests.md) and [shadow reads](shadow-reads.md).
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
