Partly outdated: [a term's first record now names the term before it](../terms-in-records.md), which replaces the guess by size and closes the open case.

# A damaged last entry was never repaired

## Found by

An independent test of the log and its consensus, by a model, on real processes.

## How it showed

One follower lagged, the other had a damaged last entry, and the leader restarted. All three ran, and the partition never took a write again.

## Cause

The damaged replica was elected, so the others had to copy from it. The restarted one had the entry intact, but did not know it as committed, and so would not send it.

## Fix

A replica that is refused asks for whatever the peer has there, and proves by itself that it is the same. Records are the same bytes on every replica, so either the checksum of a header or the rest of it does that. With no header left, the records on both sides must leave no room for another term.

`raft.mend` gained a last field.

That left records which were destroyed whole beside a change of term. Since 0.9.2 the replica then asks the third member for its status, in a new call. The two peers are a majority, so the later of their logs has every committed entry.
Its records must also fill the gap exactly, and the third must have a disk. That catches most cases in which a second disk of the group has gone back too, but in 0.9.2 not an old entry of the very same size.
Since 0.9.3, the last of them must also have the right term wherever that is known: at the end of the log, and before a record that begins no term. An equal term proves them all.

**One case is open.** If the gap ends at the start of a term or the end of an older file, and a second disk has gone back, stale records of the same size still fit. The right ones are then on no disk.
Refusing all such gaps would keep a partition down after the damage of one disk alone.

## Test

`DiskFaultsTest.aRestartedLeaderMendsALastEntryThatItDoesNotKnowAsCommitted` and `faults/replicas/damaged_last_entry_is_never_repaired.py`.
`DiskFaultsTest.lastRecordsOfSeveralTermsThatAreDestroyedWholeAreMended` has the change of term. `RemainsTest` has the stale entries, and its open case is expected to fail.
