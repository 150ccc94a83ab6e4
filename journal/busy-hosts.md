# Busy hosts on one machine

Current. Since these first runs, a list node has a [spare](spare-list-copies.md) and a [stand-in](stand-ins.md).

## The problem

Every miss of the page p99 that we traced at full scale was a machine whose host had taken its cores. Borrowed machines are dear, and their hosts change more in a minute than most of our changes gain. So we could not tell a gain from a quiet night.

The local cluster could not stand in. It has two gateways and one list node a side, control shares the log's processes, and one generator sends everything. `--faults starve-ROLE` struck one node for 10 s.

## The options

| question | option | verdict |
| --- | --- | --- |
| How to take cores | a cgroup's CPU quota | Not built. It stops a process only once it has used its quota, so a lightly loaded node loses nothing. A host stops it whenever it wakes |
| | real-time threads that spin on a node's cores | Not built. It needs root and cores for each of 36 processes |
| | **SIGSTOP and SIGCONT** | Chosen. A host stops one core at a time, and this stops all together, but a request that needs one thread waits as long. The node cannot see it as stolen time |
| Where the wider cluster comes from | a new flag of `local up` | Not built. Earlier releases lack it, and the point is to alternate with them |
| | **bench writes a cluster file of format 3** | Chosen. Every later release must open that format anyway |
| Who sends the signals | the leading generator | It could never be starved itself |
| | **a process that does nothing else** | Chosen. Each generator is a `bench --part` of its own |

## The length of a trace's pauses

The trace has each machine's lost cores in steps of 5 s, and no pauses. But load machines of four cores that lost 0.25, 0.9 and 1.5 of them sent their requests 2, 7 to 25, and 35 to 60 ms late at p99.
Pauses of 5 to 40 ms for all would have made the first of those ten times too late. So the longest pause is 40 ms × (share ÷ 0.375)^1.6, which gives 2, 18 and 40 ms for those three.
It is kept between 5 and 60 ms, since each signal wakes all of a JVM's threads. That is a fit to three points, and no more.

## The first runs

These ran at `box` with seed 7301, `--baseline-s 30 --after-s 20`, on an otherwise idle 32-core machine, once each. The generator was 19da8782's. Each cell has 0.9.3's nodes first, and then those of 19da8782, which had no change for speed. `wrong` was 0 in all six.

| setting | page p99, worst 10 s | the same in the baseline | on the row store | move, s | ack p99 in the baseline | in the move |
| --- | --- | --- | --- | --- | --- | --- |
| `--starve none` | 36, 50 | 6, 6 | 8, 8 | 125, 123 | 11, 10 | 91, 35 |
| `--starve all` | 141, 54 | 37, 37 | 19, 9 | 172, 136 | 46, 46 | 106, 58 |
| the trace | 194, 180 | 89, 83 | 40, 40 | 217, 216 | 74, 70 | 93, 86 |

In the run with 141 ms, the real host also held that machine's cores for 808 s in all, against 6 to 21 in the others.

Release 0.9.3 shows the tails that it had on the machines of the trace:

- **The list node has no stand-in.** With one of each role starved, the baseline's slowest pages spent 35 of their 37 ms waiting for their feed's row. The starved gateway stood aside, and served under 1% of the reads.
- **Under the trace, the slowest pages were outside the gateways' stages,** in the generator or a socket, as on the real machines. There the worst 10 s had 230 to 557 ms at twenty times the rates, so this is milder.
- **Standing aside piles the load up.** One of the west's four gateways served 53% of its reads, and another 4%. On the real machines the busiest of six had 37%.
- **The move took 1.1 to 1.7 times as long** as on quiet hosts. On the real machines, one starved machine a side added a quarter to a half.

Two things were wrong with these runs. Even the control run misses 30 ms in the move, and its move takes 125 s where the usual local cluster's takes 85. The 36 processes probably leave too few idle cores, which was not traced. So compare runs on this cluster only with each other.
And every run had 839 to 35,007 failed tries of writes in the first seconds of its warm-up. One process had loaded the history, and six cold generators then began at the full rate. They now load it themselves, and the pauses begin halfway through the warm-up.
