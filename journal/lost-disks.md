# When two disks of a group lose saved events

Current. Such a data center now comes back by a [refill](lineage-and-refill.md).

The [restart rule](restart-rule.md) survives one lost disk. With two, the group went on from the third. If that one
was behind, it handed out offsets that the other data center had already mirrored with other events, and nothing noticed.

| check | catches | misses |
| --- | --- | --- |
| Two members without a ballot keep the group down | two empty disks, before any harm | old disks, which look whole |
| A leader refuses writes while control's visible cut or a mirror's pull is past its end | any loss that someone has seen | a loss that control shares, until the other side has spoken |
| Each pull carries a checksum of the whole stream | reused offsets, however long ago | events that had not been mirrored |

Comparing only the last mirrored event would have needed no new field, but a client's resend can put the same event at
the same offset behind different ones. Raft's terms are no proof either, since they are reused along with the offsets.
The checksum is a sum over events, because the two sides end their entries in different places. It costs one CRC-32C of
each event at home and two abroad; I did not measure that.

A leader now waits for control before its first write, if any member has started since its replica last heard from
control. Making every new leader wait was simpler, but log and control replicas often share a process, so most failovers
would have paid. Instead followers ask as soon as they start or a peer surveys them, and have their answer long before
a failover. Counting to two restarts would have been narrower still, but the third replica can be elected after it has
seen only one. The price: while control is down, a log node's restart stops writes at the next change of leader.

One gap stays, and no small change closes it. If control's disks go back as well, it knows no more than the log, and the
only other durable witness is the other data center, for which no write may wait. On a local cluster with all three
shared nodes put back, two writes were acknowledged before the west's pull stopped both partitions. The west's export
lacked them, which the runbook now says. Its other steps worked as written, except that `local start` has no
`--new-cluster`, and `node --help` crashed in the launcher.

The first check also stops a group whose third member had everything, since nobody can know that. The operator who
does know passes `--new-cluster` to an empty member.
