# When two disks of a group lose saved events

The [restart rule](restart-rule.md) survives one lost disk. With two, the group went on from the third. If that one
was behind, it handed out offsets that the other data center had already mirrored with other events, and nothing noticed.

| check | catches | misses |
| --- | --- | --- |
| Two members without a ballot keep the group down | two empty disks, before any harm | old disks, which look whole |
| A leader refuses writes while control's visible cut or a mirror's pull is past its end | any loss that someone has seen | writes in the moment before either has spoken, or while both are out of reach |
| Each pull carries a checksum of the whole stream | reused offsets, however long ago | events that had not been mirrored |

Comparing only the last mirrored event would have needed no new field, but a client's resend can put the same event at
the same offset behind different ones. Raft's terms are no proof either, since they are reused along with the offsets.
The checksum is a sum over events, because the two sides end their entries in different places. It costs one CRC-32C of
each event at home and two abroad; I did not measure that.

A new leader could wait for control before its first write, which would close the second row's gap. I left that out:
log and control replicas often share a process, so most failovers would pay for it.

The first check also stops a group whose third member had everything, since nobody can know that. The operator who
does know passes `--new-cluster` to an empty member.
