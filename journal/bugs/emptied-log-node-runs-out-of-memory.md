# An emptied log node ran out of memory while it copied a long history

## Found by

A study of clusters with long histories on real processes, by a model.

## How it showed

A log node with a heap of 299 MiB was emptied in a cluster of 10 million events. It ended with `OutOfMemoryError` while it copied them from a peer, three times in three. With 3 million it survived.

## Cause

Each entry that a replica delivers goes into the identity index, which keeps it on the heap until a flush has written it. A leader slows its appends while the index is behind. Nothing else did.
`Rejoin` copied and delivered as fast as the peer could send, and the flushes fell ever further behind. The index bounded its unsorted batches, but sorting one only turns it into a memory run.

## The same kind elsewhere

Every copy was read for a producer that does not wait for its consumer.

| copy | finding |
| --- | --- |
| a replica that copies from a peer, or rereads its own log after a start | **unbounded:** the bug itself |
| an index that is rebuilt after damage | **unbounded,** in the same way |
| a follower in Raft whose flushes are slower than its leader's | **unbounded.** It cannot make the leader wait |
| a leader whose flushes stand still | **unbounded.** It was slowed to 6.7 MB/s, but never stopped |
| a refill's copy back | waits for the index, the disk and its own commits |
| the mirror | holds 15 MiB at most |
| carry-over and cut-off events | one batch of 256 KiB at a time, which must be acknowledged first |
| the post directory | reads the log by itself, and stops while its store is behind |
| control's state | is one snapshot. Its entries change a state of bounded size |
| relays of a replay | keep chunks within a budget, and drop the oldest |
| a replay | its advancer starts no step while a store is behind |
| the archive | a copy waits while segments are on their way out, and uploads go one at a time |
| an export | reads the next range when the client has taken the last |

## Fix

A rejoin and a rebuild wait while the index is behind.

A replica in Raft cannot wait. Once its index holds a third of the replica's share of the heap, the index takes no more entries, and reads them from the log later, as after damage.
The replica goes on acknowledging. It does not lead meanwhile, and stores ask another.

Having such a follower leave Raft and rejoin would have reused the first fix. But both followers may be slow at once, as on one busy machine, and the group would then have no majority.

## A wrong guess

The first version of the test starved only the background threads, and passed without the fix. A flush that is overdue runs on the workers instead.

## Test

All three tests of `SlowIndexTest` fail without the fix. `faults/replicas/emptied_log_node_ends_while_it_copies.py` failed on 0.6.1 with `OutOfMemoryError`, and passes now. Each ran once.
