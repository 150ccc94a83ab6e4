# When a Raft replica may trust its disk

The table is current. The design below it is not built.

## The states

This covers one Raft group, and is read from `RejoinPlan` and `Rejoin`. [Lineages and refills](lineage-and-refill.md) decide above it whether a data center may serve.

A replica is **restarted** after every start, and after it has dropped a damaged tail. It is **away** if it only fell behind or its disk failed, since it then remembers its promises. Otherwise it follows or leads.
The first row that fits decides.

| own state | what the peers say | outcome | what ends a wait |
| --- | --- | --- | --- |
| away | anything, or nothing | enters with the best related log, and keeps its term and vote | |
| restarted | fewer than two answer | waits | starting the missing node, also with an empty disk |
| restarted | both are of another history, or its log has no lineage and commits that neither has | astray | the right disks, or a refill |
| restarted | one is of another history, and cannot be outvoted as an empty disk | waits | the odd member's newest disk, or an empty one |
| restarted | nobody has data or the mark of a new cluster | waits | a refill |
| restarted | two of the three are blank and unmarked, and the third is not | waits | a refill, or `--new-cluster` on an empty one |
| restarted | neither has restarted, and one leads in the highest term | copies the leader's log, and votes for it | |
| restarted | both are in Raft, with no such leader | waits for up to 40 attempts | their election |
| restarted | anything else | copies the best log, and takes a term above all three | |

A replica that may copy is still held back in these cases.

| it finds that | outcome |
| --- | --- |
| the source's log ends before its own commits | astray |
| the group has stopped for a loss, and this disk was never in the stopped group | waits, unless it is the fuller of two such disks |
| it would cut off entries that it found at its start, while the source is in doubt and has gone on | waits. Otherwise it keeps them aside, and sends them again |
| a peer has committed something that this log lacks | copies from that peer instead |
| its user was given an entry that no member has | waits for a newer disk |

## Two sound replicas of three

The second row stops a data center when one node is dead and another restarts. These are the options for lifting it.

- **A mark of a clean stop on the replica's own disk** proves nothing. A backup of a stopped node has it too.
- **A peer that was the leader all along** knows every acknowledgement, but not a vote for the third member, which may have led a later term with this replica.
- **A random token that a peer takes at the clean stop** can work. The replica leaves Raft, syncs, and writes the token with its ballot and its log's end. After the start, a peer that has the same token makes it away in place of restarted.

The token is safe only if no peer still has it once the replica has made another promise. So exactly one peer may hold it, and only in memory, since that peer's disk may go back too.
Every rejoin must make that peer forget it, which holds if any survey spends it. A token that arrives late, after such a survey, must be refused, so the peer has to issue it. A lost answer then costs only the shortcut.

Meanwhile `nodes list` names the silent member of a group in which another waits. And once reads have been out for seconds, `/readyz/writes` passes while half of the partitions take writes.
It does not pass at once, or for a single partition, since a gateway that is itself cut off would then keep writes that the others could save.

The token does not help a side that loses power with one machine staying off. Nothing there can show that neither disk is old.
