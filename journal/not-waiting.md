# A move waits only for the copies that it needs

Partly outdated. A shard now [cuts over on two copies](third-copy.md), and a lost list node's shards [move first](lost-list-machine.md).

Two runs showed a move waiting for no good reason. On 1,000 machines each shard waited for the slowest of 30 row copies. At full scale a list machine restarted in mid-move, and its
shards stayed in `verifying` for about 50 s after all others had moved, failing their reads, though their row copies were live.

## Slow copies

A store is sized to lose a third of its copies, so two thirds are enough to cut over. Going on at once would be worse than waiting, though. The last copy is usually seconds
behind, and its own verification would then be work for copies that serve. So it gets some time first; [early-digests](early-digests.md) says how much.
These figures were chosen, not measured.

## A lost list copy

Without the list copy, row copies can only be compared with each other. That proves nothing if they were fed the same bytes, and they always were: with three row nodes
all read one replica's shared scan, and with more, one relay's chunk.

| option | scans of the log | drawback |
| --- | --- | --- |
| wait for the list copy, as before | 1 | reads fail for as long as it rebuilds |
| one replica for each of three teams | 3 | the leader, which acknowledges writes, scans too |
| **teams alternate between the two followers** | 2 | if the second team is down, the other two are one build |

A failover can quietly mix the two sides, so control does not trust the rule. Each answer names the replica that derived it, relays pass that on, and a copy reports the replicas
that it has read for each partition. Copies vouch for each other only if, in every partition, two of them have none in common. A copy that restarted in mid-replay has
forgotten its sources, and does not count.

If they are not separate, the shard waits for its list copy. If that node has been silent for 30 s, the row copies take over all the same, since no other witness is coming. In every case they
are compared with the list copy once it is back.

Every move pays for the second scan. Its cost at full scale has not been measured.
