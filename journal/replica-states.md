# When a Raft replica may trust its disk

Partly outdated: since 0.12.0, [a restart proof](crash-beside-a-dead-machine.md) replaces the clean stop, and covers crashes too.

## The states

This covers one Raft group, and is read from `RejoinPlan` and `Rejoin`. [Lineages and refills](lineage-and-refill.md) decide above it whether a data center may serve.

A replica is **restarted** after every start, and after it has dropped a damaged tail. It is **away** if it only fell behind or its disk failed, since it then remembers its promises. Otherwise it follows or leads.
The first row that fits decides.

| own state | what the peers say | outcome | what ends a wait |
| --- | --- | --- | --- |
| away | anything, or nothing | enters with the best related log, and keeps its term and vote | |
| restarted | one answers, has kept running, and has the receipt that this disk and this machine's memory kept from its clean stop | enters with the better of the two logs, and keeps its term and vote | |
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

Waiting for both peers stopped a data center when one node was dead and another restarted. Kafka, etcd and Cassandra all go on there. These were the options for lifting it.

- **A mark of a clean stop on the replica's own disk** proves nothing. A backup of a stopped node has it too.
- **A peer that was the leader all along** knows every acknowledgement, but not a vote for the third member, which may have led a later term with this replica.
- **Two members that agree to shut a silent third out** would survive a kill too. But a dead machine looks like one that is cut off, and that one could then no longer form a majority with either. It trades one outage for another.
- **A receipt that a peer gives at the clean stop** is what was built. The replica passes on its lead, leaves Raft, syncs, and stores the receipt with its ballot and its log's end.

## Why a receipt is safe

It is safe only if no peer still honours it once the replica has made another promise.

- The receipts are also kept in the machine's memory, and the next start takes them away. In 0.9.0 they were only on the disk, and [a replaced machine went on honouring one](bugs/replaced-machine-forms-a-second-majority.md). Only one peer's could be stored then.
- The peer keeps it only in memory, since its disk may go back too.
- No start enters Raft without that peer's answer, by either rule. So every survey spends the receipt, also one from an empty disk or an older release.
- The peer draws the number. One that the replica drew could arrive late, after the survey that should have spent it.
- The first design spent the receipt on the first survey, so one lost answer cost the shortcut. Now the first survey binds it to a random number of that start, which may ask again.

The first design also made a proven replica *away*. It stays *restarted* instead, and uses the receipt only while a peer is silent. So a start among three running members is as it was, with all its guards against two old disks.

## What the tests showed

`RandomFaultsTest` starts a copy of a stopped disk twice, each time with another peer. With receipts that any start may use, 13 of its 40 seeds lose committed entries. With the rule intact, none does.
On real processes and three busy cores, a side with one dead node served again 12.9 and 8.6 s after the launch of the restarted one.

## Limits

- A kill, a crash or a power loss leaves no receipt. A replica that may have voted for the dead member, or acknowledged its entries, cannot be told from one that did not.
- A reboot loses the receipts, and so does a restart of their givers.
- Two replaced machines that return together are a majority of the old group.

## Two bugs that the table does not settle

[A late old disk](bugs/late-old-disk-lets-a-lagging-newest-one-in.md) is in the same state as a newest disk that had fallen behind, so no row can tell them apart. Only the other side can show that the running member is short.
[The needless 409](bugs/quiet-side-put-back-gives-a-needless-409.md) is decided by eras, above any one group.

## Naming the remedy

A waiting node tells the gateways whom it waits for, and their 503s add the command. Asking from the gateways would have cost calls all the time, and control may be the group that is down.

Once reads have been out for seconds, `/readyz/writes` passes while half of the partitions take writes. It does not pass at once, or for a single partition, since a gateway that is itself cut off would then keep writes that the others could save.
A gateway that has heard of a waiting group knows that the fault is not its own, so one partition is enough for it.
