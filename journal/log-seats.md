# Adding and draining log nodes

Current.

A partition's three replicas were computed from the list of log nodes, so that list was fixed for life. The only way to more log disk or CPU was an export into a new cluster.

## Raft's members never change

| option | why not |
| --- | --- |
| Raft's own change of members | The restart rule, the mirror and every reader assume three members, and "any two hold all". A disk that is put back would also bring an old list of members with it |
| Treat the newcomer as `nodes replace` does | The group has no spare replica during the whole copy |
| Fill the newcomer, and let control switch the seat | The newcomer is a little behind at the switch, so it counts as the one old disk that a group survives. An entry on the old holder and one peer would be lost with that peer's disk. Control's records can also be put back or refilled without the log's |
| **The holder gives its own seat away** | Built. A dead node cannot be drained, and has to be replaced first |

A group has three **seats**, each known to Raft by its founder's number. A wrapper around the loop sends calls to the present holder, so ballots, votes and MicroRaft did not change, and the two peers need no election.

The newcomer is a **learner**: it copies the holder's log outside Raft, with the code that a rejoin uses, and builds its index and post directory as it goes. The holder passes on its lead, so that serving the copy delays no write.
Once the learner is level and all three holders are ready, the holder pauses its part in Raft. The learner takes the last entries, uncommitted ones too, and the term. The holder gives the seat only if the two disks are equal at that instant.
From there on, the move is a restart of a node whose folder was carried to another machine, and the [restart rule](restart-rule.md) covers it. So two moves at once need no ordering for safety, and no agreement.

## Who knows where a seat is

The cluster file has the plan, which the command computes with the fewest moves. A move is a counter and a node for each seat. It travels with the replaced machines in every greeting, is merged by its maximum, and is kept in each node's roster.
So it costs no message, reaches the other data center, and survives the loss of a whole side. A node that has not heard yet calls a former holder, which refuses as a restarting replica does.

Over twenty classes keep a partition's array of replicas. That array now changes in place, which left most of them as they were. The exception was found by the first test that moved all seats: a gateway's freshness sample asked the same node until it answered, and so stood still for good once two seats had moved.

A node with an older file could not reach the newcomer. So the learner first greets every node, and waits while any that answers has an older generation. Releases up to 0.8.0 refuse the new file, which holds the move up too.

## Closing a replica

Nothing in a log node could be closed. Restarting the process would have been simplest, but a fourth node takes seats from all three others, which would then have restarted together. A replica now runs on a loop that can be silenced, and its files are closed a moment later.

A folder is deleted only if it has the mark of a learner or of a given seat, and all three holders are ready. One without the mark comes from a disk that was put back. It may have taken writes there, so it is left to the operator.

The archive's objects are never deleted, since an earlier copy of the disk refers to them. Sharing one folder for each seat would have let the learner's uploads damage the holder's objects. So each node keeps its own, and erasure also passes over those of former holders.

## What the tests showed

`SeatMovesTest` keeps moving seats under load, and often wipes a peer's disk right after a move. If the holder gives its seat without comparing the logs, all 20 seeds fail.

On real processes, a side added three log nodes and drained its first three, beside 100 calls a second on three busy cores. None of 10,439 calls failed, and the slowest took 0.59 s.
The copy is not paced, and its cost to pages at full rates has not been measured.

One directed test found what no random seed had: founders take writes on old disks, hear that their seats have moved, and are refilled. The first version judged a log that was set aside by the mark of the partition's present folder, and so deleted it.
Nor would anything have read that log on a node with no replica. It is now kept, and the refill names it.
