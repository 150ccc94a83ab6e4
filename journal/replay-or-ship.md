# Replaying on every replica, or shipping files

Current. On a shared machine, a move's [third copy](third-copy.md) is shipped too.

A row copy can be replayed from the log, or made from the files of a sibling, which is another node with a copy of that shard.
**In a move, each replica replays for itself. Once the row store serves a shard, a new copy comes from a sibling's files.**
Since 0.11.0, that includes the [third copy](third-copy.md) of a large move on one machine.

## A move replays

Three replicas that each replay the log do the same work three times. One could build, and the others copy its files.

Commit c47c17c ships, and the next commit reverts it. The first team of row nodes replays. Each other node stays
empty until its builder has the first range in files. It then copies them over four streams, with the builder's
post directory, opens them as after a restart, and replays the rest. Blocks keep their checksums on the way.

### Measured

The cluster and the turns are those of [replay-source](replay-source.md): 11.2M events and 30M entries, on a busy
machine. Every move was verified against the list store, and no checked answer was wrong. A move ends when rows
serve every shard and all copies are live.

| | 12 nodes: replay | ship | 3 nodes: replay | ship |
| --- | --- | --- | --- | --- |
| row CPU-s, background threads | 24.5, 22.4 | 11.4, 10.6 | 15.5, 14.3 | 8.9, 7.8, 7.1 |
| row CPU-s, all | 62.0, 51.3, 42.5 | 37.8, 37.0, 33.1 | 32.7, 21.3, 20.6 | 24.4, 17.6, 12.0 |
| log CPU-s, background threads | 1.6, 1.5 | 1.7, 1.7 | 2.1, 2.2 | 1.7, 1.6, 1.6 |
| log nodes' network, GB | 0.65 | 0.64 | 1.9 | 0.66 |
| row nodes' network, sent and received, GB | 4.7 | 4.5 | 1.9 | 2.8 |
| written by row nodes, GB | 2.9 | 2.2 | 2.9 | 2.1 |
| left on their disks, GB | 1.9 | 1.9 | 1.6 | 1.6 |
| move, s | 18.7, 19.7, 11.6 | 15.7, 12.7, 12.7 | 29.9, 12.6, 14.1 | 30.0, 18.7, 14.1 |

Both sides relay with 12 nodes. The last shipped move with 3 nodes ran after the traffic had ended.

Shipping wins on cost. It halves the background work, and saves 22 to 39% of the row nodes' CPU with 12 nodes.
It does not save two thirds, because every node still indexes the directory, digests its files and catches up.
It writes less because only the builder spools.

### Why not

- **The CPU that it saves is idle.** Until the cutover, row nodes do nothing else. On machines of their own, three
  replays run side by side, whereas shipping is one replay, then a copy, then loading the directory. With 3 nodes
  it was never quicker. With 12 it won two turns of three, probably because all nodes shared 12 busy cores. I did not
  measure separate machines, or copying each shard while the next is built.
- **Verification would compare one build with itself.** A wrong cell, from bad memory or a race, gets a good
  checksum and reaches all three replicas. During the move the list store would still differ, but all three copies
  would be wrong, not one. After `finish`, replicas have only each other to be compared with, and they would agree.
  Separate replays catch such faults. They do not catch a fault in the shared derivation, or in a chunk that a log
  node or a relay derived or held for all of them.
- **It fits only the first move.** Ordinals are private to a node, so the receiver must be empty and take all its
  shards from one builder. That fails for teams of unequal size, a rebalance, a second batch of shards and one
  damaged shard. Replay has to stay for those, and shipping would be a second way to fill a node.

## A repair ships

Up to 0.7.0, a replacement, a rebalance and one damaged block each replayed the log from its first event. The log keeps every event, and the benchmark's whole history
is 42 minutes of peak traffic. A replay runs at 10 to 18 times the peak rate, so after a month at peak a repair would take two or three days, with one copy fewer all that time.

None of the three reasons above holds for a repair. Its time is not idle time. Ordinals and the post directory have left the row nodes, so any one shard's files can be opened anywhere.
The objection about verification is real, and has [its own section](#one-vote-for-a-copy-and-its-source).

| option | for | against |
| --- | --- | --- |
| a compacted base in each log partition | helps every replay | A prototype saved a fifth of a replay's bytes at full scale, for 8 GB more on each log node. With ten times the history, a replacement took 10.7 s in place of 16.0 |
| snapshots in the archive | they survive the loss of all copies | twice a replay's bytes, a steady cost, and one more place from which texts must be erased. Not built |
| **a sibling's files** | bounded by one node's data, with no steady cost. The prototype took 7.5 s in the same test | needs a verified sibling, and copies its faults |

### How it works

The plan names the copies that may borrow. Such a copy stays open and empty, and is given no cut. A sibling keeps the files of its manifest, and sends them in pieces.
They go to a folder of their own, which is renamed once it is whole. From there on it is a restart: the copy's checksums are compared with the log's, it replays the tail, and a verification passes it.
So the code that builds copies knows nothing of shipping, and a move runs none of it.

| choice | why |
| --- | --- |
| one shard at a time | Each shard catches up and is digested while the next one arrives. A failure or a pause loses one shard's bytes, so nothing needs to be resumed |
| a rate of bytes, at both ends | The move's throttle rests threads in proportion to their work, and copying hardly works. The rate is 256 MiB a second times the same pace. By arithmetic, a full-scale node's 15.5 GB take 58 s at full pace, and 165 s at the floor of a node with its own machine |
| no checksum on a piece | Every byte of a row file lies under a checksum that its reader verifies. The digest finds a damaged block, and the next try goes to the other sibling |
| headers are read before the rename | A later release's file in `shard-N` would stop the node at every start |
| files that do not fit wait | A replay needs room for scratch files too, and once begun it would go on for days after the disk had grown |
| all shards give up together | A node runs one replay at a time, so one long replay would hold up the catch-up of every copy that arrives after it |

### One vote for a copy and its source

Suppose that A has gone wrong unnoticed, B is right, and C is copied from A. By plain counting, A and C outvote B, B is freed, and the wrong data is all that is left.
So a copy stores its **origins**: the node that it came from, and that copy's origins. It reports them, and control counts one vote for all agreeing copies that share any.

| rule | what goes wrong without it |
| --- | --- |
| on a tie, the copies without a vote are replayed | A and C against B would block the shard until an operator chose. 0.7.0 mended that case by itself, and so does this |
| no borrowing while a mismatch is open | The replay that is to decide would be one more copy |
| a copy forgets its origins once two votes have agreed with it | After one replacement, any single fault of B would be a tie, and the shard would answer nothing for a whole replay. After a few years all three copies would have one vote |
| if only one build is left, one new copy is replayed | No later verification could find that build wrong |
| a borrowed copy is no fresh witness against a list copy that no longer fits | Files that were on their way at the mismatch would settle it for the row copies |

Origins are node numbers. A random number for each build would be more exact, since a node that has replayed afresh still counts as its old copies' kin. But it would have to be
written with every step's mark, and the inexact count only ever gives too few votes. Control does not record kinship, so its records keep their format.

What remains:

- A copy whose only live sibling is its source passes by comparison with that source. This proves the transfer and the catch-up. It then serves what its source already serves, and keeps its origins until the next verification with a third copy.
- A control node of 0.7.0 allows no borrowing, but also ignores origins. If it takes the lead in the middle of an upgrade, just after a new leader allowed a copy, it counts that copy's vote.
- A tie costs the shard its reads for a whole replay. 0.7.0 served the wrong copy's answers for that long instead.
- A node that has given its siblings up does not go back to them during the replay, unless it is restarted before the replay has built anything.

### Wrong guesses

- **A plain timeout of 10 s before the log.** It was too long and too short. A wiped node with dead siblings missed the 10 s in which `FoundFaultsTest` wants it ready. And a node that was itself cut off or frozen for longer
  would have come back to a replay of everything. The wait is now 5 s, and runs only while control answers.
- **Only a live copy lends.** After a restart of a whole data center every sibling is catching up, so an emptied node would have replayed. Saved files need no live copy.
- **A tie frees every borrowed copy.** That could remove the only copy on one side of the tie, and let the other side pass alone. Only copies that add no vote are freed.
- **Asking twice a second while the files do not fit,** with one warning. `faults/stores/row_node_waits_on_after_its_disk_has_room.py` saw no further tries. The wait now doubles and is logged, as a replay's is, and ends as soon as the files would fit.

### Measured

`store/repair-time NEW OLD` loads a local cluster of 16 shards and two partitions. Each million events after the first leaves the feeds as they were. It then empties one row node again and again,
starts it with each release in turn, and times it until all its copies are verified and serve. The new build was 0.7.0 with shipping alone, before the changes to its waits above.
All 18 nodes shared three cores of a busy machine, and there was no traffic. About 5 s of each time is the node's start.

| history, millions of events | 1 | 3 | 10 |
| --- | --- | --- | --- |
| one row copy, MB | 72 | 79 | 97 |
| 0.7.0, s | 9.4, 9.1, 10.1 | 9.1, 11.4, 9.4 | 10.6, 17.1, 12.8 |
| **from siblings' files, s** | **8.4, 8.2, 7.7** | **6.6, 8.1, 7.9** | **6.6, 8.9, 9.0** |
| the log nodes' CPU-s with 0.7.0 | 2.6, 2.5, 2.8 | 3.0, 3.1, 2.7 | 6.1, 9.8, 6.2 |
| the same from siblings' files | 2.6, 2.4, 2.1 | 2.0, 2.1, 2.5 | 1.9, 2.5, 2.5 |

The log nodes' figures include what they use while idle. The siblings took 0.5 to 1.1 CPU-s either way. The time no longer follows the history, though at these sizes the gain is only seconds.

An earlier series shared the same cores with a compiler and tests. Shipping took 13.5, 9.0 and 10.7 s; 12.6, 11.5 and 5.9 s; and 10.2, 13.7 and 8.3 s.
0.7.0 took 10.2, 11.2 and 11.5 s; 15.8, 10.3 and 7.1 s; and 50.5, 18.0 and 34.4 s.

A repair under peak traffic, its effect on pages, and a repair on separate machines were not measured.
