# Fitting MicroRaft to a log that is kept for ever

Current.

An earlier trial chose MicroRaft 0.9: it cost about half the CPU of SOFAJRaft and Ratis per entry, and
it ran in a seeded one-thread simulation. It brings no transport and no file store. Reading its source
showed where its assumptions differ from ours.

**Memory.** It keeps every entry since the last snapshot, and counts entries, not bytes. Ours range
from 1 KB to 16 MiB. My first plan was to call `takeSnapshot()` by bytes. But a snapshot keeps a tenth
of the configured count behind it, which may be gigabytes, and the code that works out that tenth does
not look at where the ring starts after a restore. So the state machine moves an empty marker at every
commit, and trims the ring itself to 4,096 entries or 1/32 of the heap. This uses MicroRaft's `impl`
classes, as does the next point, so an upgrade needs a long run of `RandomFaultsTest`.

**Lagging followers.** Its leader steps back one entry per round trip. Our rejection carries the
follower's committed index, and the leader jumps there. If that entry has left memory, the follower
leaves Raft, copies from a peer's segments and returns with a new MicroRaft node. A restart takes the
same path, so there is one way to catch up.

**Exceptions.** It swallows those of the state machine and some of the store's. So the listener is
called, and messages leave, only after MicroRaft has returned and the store has confirmed the step. That
also closes a gap: a deposed leader could have acknowledged entries that it had not yet synced.

**Time.** Its timeouts are whole seconds, so its clock runs ten times as fast as ours. The clock does
not count a stall of our own loop, which says nothing about the leader. My first version missed its
800 ms failover in simulation: members that start together tick together, and so campaign together.
Now the later member in the list ignores its pre-votes for 20 ms when it sees a rival.

**Syncs.** I expected to fill segments with zeros ahead of the writes, so that a sync changes no file
size. On ext4 here, a 1 KB write and sync took 0.17 ms when appending (p99 0.37) and 0.10 ms when
prefilled (p99 0.20). That is too little to pay for writing every byte twice.

## Measured

One run: three real hosts in one JVM with a 400 MiB heap, on loopback and one disk, on a shared 32-core
machine.

| | |
| --- | --- |
| commit of 1 KB entries at about 400/s, warm | p50 0.74 ms, p99 1.3 ms |
| 1,000 entries of 1 MiB, 8 in flight | 5.1 s |
| scanning that log from the page cache | 163 ms |
| reading one 1 KB entry by index | 9 µs |
| refilling a wiped replica with it, under light load | 3.3 s |
| failover after the leader stops | 509 ms |

In the 1 MiB run one follower fell behind and came back only after the load ended. Copying is one
request at a time, so it does not outrun a leader that writes as fast as it can.
