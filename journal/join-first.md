# A log replica joins first, and reads its past later

Current.

An emptied log node copied every entry from a peer, uploaded each segment again and built its identity index, and only then entered Raft. So its group had no spare replica for a time that grew with the history.

## What was built

Two things were already true. A replaced node keeps its name, and so its folder in the archive. And all replicas cut a log into the same segments, whose keys follow from their records.
So the node's past is still in the archive, and all that it has lost is the list of it.

1. The empty replica fetches a peer's list, and finds by a binary search how many of those segments its own folder has. It copies only the entries after them.
2. It skips to its first local entry and enters Raft. A follower needs neither the index nor the post directory.
3. Both are rebuilt from the archive, by the code that already rebuilt them after damage. That also reads every segment, so a damaged one is found and mended.

No stored format changed. A restart in between skips again.

| history | in its group, 0.8.0 | now | ready, 0.8.0 | now | uploaded, 0.8.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| 50 MB | 6.9 s | 2.4 s | 7.1 s | 3.9 s | 40 MB | 0 MB |
| 150 MB | 14.8 s | 2.2 s | 15.0 s | 5.4 s | 145 MB | 0 MB |
| 500 MB | 26.4 s | 1.9 s | 26.6 s | 6.9 s | 498 MB | 8 MB |

These are single runs of `faults/archive/emptied_log_node_copies_its_past_before_it_joins.py BIN 50 150 500`, on three cores of a busy machine, with a folder as the archive and no traffic. They count from the node's first log line.
The events are edits of 1 KB, so the index has little to do for each byte.

## What was left out

| option | why not |
| --- | --- |
| Read the past under a peer's keys until the node has its own | It needs a new format of the list, a job that copies objects, and care in erasure. It would help only a node with no objects. An added node is one, but its seat's holder serves meanwhile |
| Take the peer's list whole, and let the repair fetch what is missing | Each missing object would have raised the alert for a damaged archive |
| Ship the index and the post directory, as row copies are | This is what would make the time to `ready` flat too. The index is several stores and a list of archived files, which have to be lent at one point of the log |

## Limits

- Until it is ready, the replica votes, acknowledges and answers for a user's own writes. It cannot lead or serve changes.
- The time grows with what the peers archived while the node was gone.
- Replicas with different segment sizes share no keys from the first such segment on. Sizes differ only below 1 GB of `local_mb` for each partition.
- The check of an index against its log read the entry on the loop, and so could never pass for an archived one. A restart during any rebuild from the archive would have met that. It now reads on the archive's threads.
