# Getting to the end on two busy cores

Partly outdated. A move now runs on [idle threads](idle-move.md), and writes have [one flow control](flow-control.md).

On two cores the demo took 222 s, refused writes and failed reads. All runs below had the 19
processes and the load generator on two cores of a shared machine, at a load of 45 to 150. Other
work took part of those cores too: in four samples the nodes got 1.6 to 1.7 of them.

## Starved background threads

`SCHED_IDLE` gets under 1% of a busy core. The options:

- **Start tasks on normal threads while the machine is busy.** A task that has begun on an idle
  thread stays there, and one task can be a whole shard.
- **A fixed niceness.** Always ends, but brings back the stalls measured in transport.md.
- **Raise the thread while it starves.** Needs `CAP_SYS_NICE` or a nice limit of 20.

[sharing-cores](sharing-cores.md) has since narrowed what follows.

The host does the third where it may, and otherwise the second, at niceness 5. A thread that is
runnable for 0.2 s and gets under a tenth of a core gets `SCHED_BATCH`, until two seconds pass without
it having to share a core. The watchdog is Java, so it cannot rescue a thread during a safepoint.

With this alone the demo ran in about 170 s, but it still had 2,761 refused writes and 22 failed reads.

## The refusals were not the move's

They came in the first seconds of traffic. My first guess was the cost of a cut: a store that needs
more than 50 ms for one falls behind at any event rate, and the log refuses writes at 1.5 s of lag.
That is real (`CutSpacingTest`), and control now spaces cuts out by half the lag. But the refusals
stayed, and they stayed with cuts 100 ms apart as well. Class loading was not it either.

Processor time by thread showed it. The list nodes' workers took 18% of a core in the first five
seconds and 3% in the next. A list store folds only when it appends, so the end of an import stays
unfolded until traffic comes. Then each of 16 shards folded 128 KiB in every cut. It is now 16 KiB.

| after all of these, one run each | took | the move | refused writes | failed reads |
| --- | --- | --- | --- | --- |
| `demo` (6.1 GiB resident at most) | 117 s | 12.8 s | 0 | 0 |
| `bench --scale small` | 158 s | 13.0 s | 0 | 0 |

## Shards that sat at `ready`

One starved move stood still for 20 s with two shards moved in one data center. That fits the waves'
hold for page latency, which ends after 15 s in one move. I could not reproduce it, and left the hold.
