# The leader syncs beside its loop

Current. It replaces the choice in [acks](acks.md#at-full-scale) to sync on the loop.

## The problem

At `box`, a move took the ack p99 from 9.7 to 32.5 ms. Probes on every sync and acknowledgement showed where. That machine's disk takes 7 to 11 GB quickly, and then goes through a slow spell, in which a sync's p99 rises from 1.4 to 10.5 ms.
The ack p99 rose much further, to 38.8 ms, and 28 ms of a slow write were its commit. The leader synced on its loop. So during each sync it sent no later entry, and read no follower's answer to an earlier one. A write could wait out three syncs in a row.

## Options

These settings took turns every second inside one move at `box`, with a prototype. Each had only about 3 s of baseline.

| ack p99, ms | baseline | fetch | builds and digests |
| --- | --- | --- | --- |
| the leader syncs on its loop | 11.2 | 13.4 | 36.7 |
| beside it, and two followers may commit alone | 10.1 | 14.1 | 19.4 |
| **beside it, and a commit waits for the leader's disk** | 10.0 | 13.0 | **18.5** |
| on the loop, with no write of the inode and 1 MiB of filler | 9.3 | 13.7 | 25.7 |
| on the loop, with mirrored entries 20 ms apart | 9.9 | 13.7 | 31.9 |

- **Letting the followers commit alone** gained nothing. It would also let a leader serve entries that a power loss then takes from its disk, which the marks of what a log has served do not allow for.
- **Skipping the inode** depends on the file system, and the larger filler breaks the check of a log's end at a restart.
- **Preallocated segments with direct, synchronous writes** had a sync's p99 at 2.7 ms against 3.2, beside three writers. Only dropping the device's flush helped, and that is not durable.
- **Spacing home entries by 4 ms** halves the device's requests. But it raises the baseline's median from 4.1 to 5.7 ms, so it would improve the ratio by making every other moment worse.
- **Spacing mirrored entries cannot gain,** whatever the table's last row suggests. I counted a partition's entries under live traffic: 13 to 15 mirrored ones a second, beside 66 to 140 home entries. The mirror has one pull under way, so it brings one entry for each round trip of 60 ms, and a gap of 20 ms never binds. That row shows the noise of such short turns.

## What makes it safe

The prototype handled neither a failed sync nor a truncation. These rules do.

| hazard | rule |
| --- | --- |
| Followers answer before the leader's sync ends | An acceptance counts only up to the leader's last durable entry, and the rest counts when a sync ends. The prototype held whole messages back, which also delays entries that are durable already |
| Entries are appended during a sync | The sync vouches only for those before its start |
| Linux reports a failed write to one sync only | Two syncs of a file never overlap. The loop and the other thread share one `PendingSync`: whoever comes first runs it, and the other waits. After a failure every sync throws, until the log has cut those entries off |
| The lead is lost, the log is truncated, a record is mended, or erasure replaces the file | Each of these first waits for the pending sync |
| The leader's disk hangs | See below |

**A hung disk was the surprise.** A leader that syncs on its loop falls silent when its disk hangs, and the others elect a new one. Beside the loop, it would go on sending heartbeats and commit nothing, for ever.
A hand-over cannot help, since it needs a commit. So once a sync is 100 ms old, the loop waits for it, and the leader falls silent as before. That costs such a failover at most 0.2 s.

**A clean stop was the second, and I missed it at first.** A leader that is told to stop gave its hand-over 300 ms. While it synced on its loop, that timer could not run before the sync had ended. Beside the loop it did, and left the last writes in doubt, which their callers see as 503.
With the leader's syncs at 250 ms, that hit 29 of 60 simulated stops, and none in 0.10.0. I looked for it after a rolling restart on a crowded machine had failed one write, though nothing shows that this was its cause. A leader now waits up to a second while it has entries to commit.

## How it was checked

The simulation's syncs could not fail, and none was ever under way between two events. Now a leader's sync takes effect at a random moment, and waits while the disk hangs. A failed sync behaves as on Linux: its bytes stay readable, later syncs succeed, and a power loss takes the bytes.
Storms with bad sectors fail syncs too. `RandomFaultsTest` aims power losses, hand-overs and new leaders at pending syncs, and passed 300 seeds of that.

| with this rule taken out | what fails |
| --- | --- |
| acceptances wait for the leader's disk | `LeaderSyncsTest`: in 13 of 20 seeds, a leader's disk lacks a committed entry after a power loss |
| a sync vouches only for earlier entries | the same, in 8 of 20 |
| a failure is kept | `LeaderSyncsTest` in every seed, and `SegmentLogTest` |
| the loop waits for an overdue sync | `LeaderSyncsTest`: no new leader |
| a truncation by Raft reports a failed sync first | Nothing. It matters only if a new leader's append is the very first step after the failure, which no seed has drawn |

On real processes, `leader_acknowledges_only_what_its_disk_has` delays, fails and hangs a leader's syncs under writes, and then kills all log nodes. **No real machine lost its power.**

The longer run also found an older bug, in one of 1,500 seeds. After a failed write, a log found its last good record by reading from an earlier one. If that was damaged and the peers had deleted it, a control replica could neither undo the write nor take a snapshot, until a restart. The log now remembers where its unsynced appends began.

## What else an acknowledgement waited for

I went through all that a write waits for on a log node.

**A cluster's writes got slower once it had old identities,** which is after a billion events, so no benchmark had shown it. From then on an append with a post is first looked up away from the loop. The lookup began only when the append's entry was due, so it missed that entry.
Appends that had been looked up then got an entry of their own, so the two kinds took turns, 3 ms apart. These times are from `AckWaitsTest`, with 5% posts, a round trip of 1.5 ms and syncs of 1 ms.

| | p50, p99 in ms |
| --- | --- |
| a young cluster | 8.1, 10.8 |
| an old one, in 0.10.0's way | 12.6, 16.0 |
| both kinds share an entry | 10.5, 13.5 |
| **and the lookup starts when the append arrives** | **7.8, 10.3** |

Those lookups run on the workers, and so did two small syncs: each replica's mark of what it has served, once a second, and its notes of cuts. On a slow disk they could hold every worker, so they moved to the syncs' threads. That gain was not measured.

## What the change of thread costs

Three nodes in one process ran three Raft groups on real sockets and files, with an entry of 2,500 bytes every 3 ms in each. The builds took turns on four cores, beside a disk that others used. The program and the last row's patch are at e80b212c.

| three runs each | commit p50, ms | p99 | CPU for an entry on all three nodes, µs | wake-ups for an entry |
| --- | --- | --- | --- | --- |
| 0.10.0 | 0.91, 0.79, 0.73 | 5.8, 4.7, 2.7 | 869, 669, 766 | 17.5 to 18.1 |
| **the sync beside the loop** | 0.67, 1.05, 0.66 | 3.9, 4.7, 2.6 | 636, 974, 712 | 19.6 to 19.7 |
| that, and a follower serves the leader's connection on the group's own loop | 0.63, 0.81, 0.84 | 3.8, 4.6, 10.5 | 602, 686, 615 | 14.7 to 15.0 |

So an entry costs two more wake-ups, and a calm commit is no slower, within this noise. The leader's sync runs while the followers' do, so its changes of thread are seldom waited for.

**The last row lost.** It saves a quarter of the wake-ups, and at most about 0.05 of the 1.9 cores that a log machine uses at full scale. But a follower in a slow sync could then answer no ping, so its leader would drop the connection after under 3 s, and a new one would wait for that same loop. The simulation would not show that.

## What is left

- A full segment ends with about five syncs on the loop, on all three replicas at the same entry. At full scale that is once a minute in each partition.
- The leader's loop reads the identity index for each false alarm of a filter.
- One follower could get its entries four at a time, and at once only when the other is late. By arithmetic that saves a quarter of the syncs and three eighths of Raft's messages. But a commit would no longer take the quicker of two followers, which is what protects it on busy hosts. Only separate machines can settle that.
- Each replica syncs its own file, so a node with four replicas makes four streams of syncs. One file for all would need a new format for segments, repair and the archive.
