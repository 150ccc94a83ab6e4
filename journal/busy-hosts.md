# Busy hosts on one machine

Current.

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
