# The archive

Current. Since then, [erasure](erasure.md) overwrites objects, and an emptied replica [adopts its old ones](join-first.md).

## The problem

The log grew on local disks for ever, and so did control's. An archive is slower and less reliable than a disk, and the log's readers ran on
the threads that acknowledge writes and serve live changes.

## Choices

None of the alternatives below was built, so they have no figures.

| question | chosen | why not the other |
| --- | --- | --- |
| one copy for a partition, or one for each replica | one for each | With one, a single damaged object loses events, and replicas must agree on who uploads. With three, the existing repair from a peer mends the archive too. It costs three times the storage |
| keys by position, or by content | by content | A refilled data center reuses Raft indexes, and an old disk still names old objects. A hash in the key means that nothing is ever overwritten by other bytes |
| upload when a segment is full, or when it must leave | when it must leave | The check comes just before the delete, and there is no state between the two. A probe finds wrong settings early |
| download whole segments, or read ranges | ranges, through a small cache | A search for a position probes many segments, and downloads would need room on the disk that the limit is to save |
| predict which reads need the archive, or find out | find out | A read throws on any thread but the archive's own, and is repeated there. So a reader that nobody thought of fails, and cannot block a loop |
| rebuild the index after damage to an archived file of identities | hand over the lead | A wrong bucket would make all three replicas delete their indexes, and stop every write |

Control uses the same machinery without an archive: it deletes segments behind its checkpoint. A replica that is too far behind takes a peer's state and its last two entries,
so Raft restarts from entries that it holds, as it always did.

## Measured

One run of ten minutes on a local cluster, with `bench --scale small --rate-factor 60 --rollback`: 11,300 events a second, `local_mb` 48 and `recent_identities` 100,000.
The east used SeaweedFS and the west a folder. Both archives were away from second 105 to 151, an eastern log node was killed and emptied at 196, and the move began at about 280.

| one western log node, at second | 60 | 151 | 166 | 308 | 580 |
| --- | --- | --- | --- | --- | --- |
| archived, MB | 32 | 74 | 129 | 254 | 476 |
| local, MB | 37 | 78 | 37 | 44 | 63 |
| of that, the log | 14 | 38 | 7 | 4 | 4 |
| identities | 17 | 29 | 19 | 21 | 25 |
| the post directory | 4 | 9 | 10 | 18 | 32 |
| descriptors | 249 | 234 | 243 | 239 | 252 |
| resident memory, MB | 625 | 632 | 633 | 643 | 647 |

The log stayed small, but the node passed its limit from about second 380, because the post directory and the posts' identities never leave it. The emptied node was ready after 20 s. None of 7.1 million checks
was wrong, and no read failed. Ten writes were refused, the first five of them at the kill, and 424 went unanswered, the first five of them in the warm-up. The machine's load average was over 100 on 32 cores,
so the latencies say nothing: page p99 was 137 ms. The cost of a move from the archive, against one from local disks, has not been measured.

## What went wrong on the way

- A gateway merges many requests into one append, and has two in flight. So one old event would have held fresh ones behind the archive. The leader now refuses such an append at once, and the
  gateway sends its requests singly.
- The mirror's checksum was worked out from the entry that had reached the asked position. For a data center that had long written nothing, that entry was archived, and its next fresh event
  waited for the archive. It is now worked back from the next entry.
- A segment stays until the derived stores have saved it, or a restart would need the archive. The post directory saved only every 30 seconds, which broke a small limit. Both now save once for each segment.
- Recalling a damaged object as an empty file would have hidden good copies on all three replicas, had the bucket only seemed empty for a while. A recalled segment now keeps what can be read, and goes back if its copy proves whole.
- A copy arrives in batches, so a refilled replica's segments would have ended elsewhere, and left its old objects behind. Segments now end at the same entry however they arrive.
