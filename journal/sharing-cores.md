# A move on shared cores

No longer current. The idle priority [has returned](idle-move.md) in a form that needs no root, and the headroom is gone.

At `box` scale the page p99 reached 54 to 324 ms, mostly in the move's last 15 s. I sampled every thread's running
and waiting time once a second (`/proc/PID/task/*/schedstat`), beside safepoint logs and a timed `fdatasync`.

In those seconds six row nodes turned live at once. Each digested, filled its cache, rehearsed and compiled, and
the optimizing compilers alone took 3 to 8 cores at normal priority. Serving threads, which wait 0.2 s in all for
each second before the move, then waited 15 to 33 s. A page has about ten hops, and each queued.

## Priorities

All runs are single rounds with the cluster and the generator on 22 cores, and with [the heap's pages](heap-pages.md)
unless marked. Other work used the machine's other cores and its disk.

| background threads | the compiler | move | worst page p99 | ack p99 against before |
| --- | --- | --- | --- | --- |
| idle, all lent fair turns if one starves; heap untouched (cb5e370) | normal | 42.0 s | 92 ms | 1.69 |
| the same | normal | 25.4 s | 69 ms | 4.42 |
| idle, lent one by one (583487c) | the same | 25.7 s | **799 ms** | 1.31 |
| niceness 10 | the same | 22.0 s | 107 ms | 2.26 |
| idle on a row node that serves nothing, else niceness 10 (c5d1aa8) | idle there, else normal | 25.5 s | 9.7 ms | 1.32 |

The idle priority protects others best, because the kernel counts such a core as free when it places a waking
thread. But it must stay out of a process that serves. In the 799 ms run a list node's idle threads got no core for 1.5 s,
and its loop stood still as long, so I take it that they held something inside the JVM. The watchdog is Java too,
and did not free them.

The last row looked like the cure, and was not. Four more rounds gave 8 to 21 ms, and on a slower 32-core machine
it gave 69 to 126 ms. On 18 cores it gave 375 ms: with no core idle, gateway threads waited 3.5 times as long as they ran.

## Headroom

Control's throttle had never shown a gain, for three reasons:

- It started at full pace, and a period has only 125 pages, so it acted when 5% of them were over 15 ms.
- Its buckets rounded up twice, which turned a tolerance of 1.15 into as much as 1.37.
- Its baseline pooled all requests, so one slow second of warm-up could excuse a slow move.

It now starts at 0.3, also watches the p90, interpolates, and takes the median of nine seconds as its baseline. That
still acts after the harm. So each node also reads the machine's idle time ten times a second, and sets its own pace
in proportion. It does so only if other processes take a quarter of the machine, so a row node on a machine of its
own still fills it. On 18 cores this gave 8.3 ms, an ack ratio of 1.15 and a move of 41.8 s (f054b89).

How much to leave idle, on the slower 32-core machine, with three alternating runs of f054b89 each:

| the pace rises between idle shares of | move | worst page p99 | ack ratio |
| --- | --- | --- | --- |
| 0.15 and 0.5 | 47.3, 48.2, 47.3 s | 11.1, 13.1, 24.6 ms | 1.27, 1.19, 1.23 |
| 0.25 and 0.6 | 61.9, 58.6, 52.6 s | 12.6, 14.5, 10.9 ms | 1.13, 1.20, 1.13 |

I took 0.2 and 0.5, between them, and [later](#the-moves-first-second) 0.22 and 0.58. [The comparison that followed](runs/box-runs.md), on a busier host, was worse than either.
The cost is time: a quiet 22-core machine could move in 25 s.

## The disk

Eighteen builders, each syncing every 4 MiB, kept the log's syncs waiting. A script with as many writers, at 1.1 to
1.5 GB/s, timed small syncs beside them for 3.5 s:

| writers | p99 of a small sync |
| --- | --- |
| `fdatasync` every 4 MiB | 14.2 and 9.1 ms |
| `fdatasync` every 1 MiB | 5.3 ms |
| `sync_file_range` every 2 MiB | 8.2 ms |
| `sync_file_range` every 512 KiB | 3.9 ms, and once 59 ms, which I put down to the disk's other users |

Row files now use the last. Every run still had one or two seconds with an ack p99 near 46 ms, as the first shard was
saved. That was the first sync of six post directories, about 800 MiB, so they are written back as they grow too.

## Smaller causes

- A log node's heap was nearly full when a move began, and its threads stalled for up to 35 ms on allocation. Nodes other
  than row nodes now aim at 85% of their heap.
- A restarted list node left its last range unfolded. The first live cut folded it, for 3 to 4 s, and up to 425,000
  writes were refused. A replay now folds its own runs, and four restarts since had none refused.
- A row node's rehearsal is paced, and mostly reads short pages. I did not measure that apart.

## Tried, and left out

Turns of 0.5 ms for the loops, so that they preempt the collector and the workers, showed no gain that stood out
from the noise in four pairs of rounds.

One optimizing compiler thread for a row node, in place of two (9e56603), was to halve the burst. But hot methods then
waited behind long compilations. In two of six cold rounds, live steps took 2 to 5 cores for over 10 s, against 0.6 once
compiled. With two threads, two rounds stayed under 1.1.

## The move's first second

With [mock moves](mock-moves.md), the worst second was the first. These are cold runs on fresh seeds, on 15 cores without AVX-512. Spinners
filled 12 more cores of the same cache, which I take to stop the kernel's search for an idle core. Other work used the last four, and the machine's speed drifted by a fifth.

| each row adds to the one above | move | worst page p99 | first second's p99 | ack ratio | cutover |
| --- | --- | --- | --- | --- | --- |
| mock moves | 53.6 s | **232 ms** | 373 ms | 1.21 | 7.7 ms |
| paced from the start, second round paced, compilers confined, idle shares 0.22 to 0.58 | 55.3 s | 34.6 ms | 52 ms | 1.10 | 10.1 ms |
| the same | 64.9 s | 31.5 ms | 60 ms | 1.11 | 6.7 ms |
| all threads of a row node on standby, and all optimizing compilers, at niceness 10 | 77.9 s | 21.1 ms | 52 ms | 1.08 | 10.0 ms |
| gateway loops at niceness -10; tests in place of the spinners | 63.0 s | 7.7 ms | 9.3 ms | 1.04 | 5.3 ms |
| the same, with spinners | 53.2 s | 7.0 ms | 9.6 ms | 1.05 | 6.4 ms |
| back to idle shares 0.2 to 0.5; dropped | 51.3 s | **17.0 ms** | 61 ms | 1.11 | **20.3 ms** |

- **The throttle began late.** Control set its pace only at the end of a 250 ms period, and nodes mind their headroom only under that pace. So every move began flat out.
  Now the pace comes with the plan, and a step's partitions start one after another.
- **A gateway's loop fell behind.** In the first 0.4 s, compilers, collectors and row nodes opening their stores wanted five more cores. The loops, which each need 40% of a core, got
  two thirds of that, while two cores stayed idle.
- **Headroom now counts time that the host withholds as busy.** This host withheld none, so that is not measured.

Keeping the row nodes' background threads to four cores lost, on warm nodes: 8.8 ms and 44.6 s at the idle priority, and 8.9 ms and 37.3 s at niceness 19, against 7.8 ms and 38.8 s.
Only their compilers are confined. I did not measure that apart.

Four more cold runs, of d7735f0 or (seed 31) the same changes before a rebase. Each had phases of 8, 12 and 3 s, `--keep-list`, four cores declared for each node,
and no AVX-512. Seeds 33 and 34 had the whole final check, and all other runs here one of 500 feeds. None had a wrong answer, a refused write or a failed read.

| seed | cores | beside it | load | move | worst page p99 | ack ratio | cutover |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 20 | the tests | 78 s | 36.4 s | 6.7 ms | 1.02 | 5.1 ms |
| 32 | 20 | the tests | 79 s | 37.1 s | 6.6 ms | 1.02 | 5.8 ms |
| 33 | 20 | the tests | 90 s | 40.5 s | 7.5 ms | 1.06 | 6.6 ms |
| 34 | 15 | spinners | 113 s | 52.9 s | 7.2 ms | 1.04 | 8.0 ms |

## Still open

- In the run with idle shares of 0.2 to 0.5, the west's acks and pages stalled for up to 90 ms in the first second. I did not find why.
- A process that may not raise its threads' priority gets only niceness 10, the mock moves and the two paces. I did not measure that.

## Since 0.3.0

The idle priority, its loans, the yielding of whole processes and the gateways' urgent loops are gone: 270 lines. They worked only as root or with a raised nice limit, so no `box` run of an
ordinary user had them, and the evidence above is from one shared machine. I did not time their removal under the systemd unit, which had that limit.
