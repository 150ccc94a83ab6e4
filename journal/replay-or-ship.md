# Replaying on every replica, or shipping files

Three replicas that each replay the log do the same work three times. One could build, and the others copy its
files. **Each replica replays for itself.**

Commit c47c17c ships, and the next commit reverts it. The first team of row nodes replays. Each other node stays
empty until its builder has the first range in files. It then copies them over four streams, with the builder's
post directory, opens them as after a restart, and replays the rest. Blocks keep their checksums on the way.

## Measured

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

## Why not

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
