# A term's first record names the term before it

Current.

## The problem

A replica mends destroyed records with a peer's copies. A peer that has restarted may not know them as committed, so the replica must prove by itself that they are its own.
Raft gives the proof if the term of the last one is known: two logs with one term at one index agree on everything up to it.

The record after a gap gives that term, unless it opens a new one. Then nothing on the disk said whether the gap ended in term 2 or in term 3.
Release 0.9.3 [guessed](bugs/damaged-last-entry-is-never-repaired.md): it took records that filled the gap exactly and came from the later of the two peers' logs. If a second disk of the group had gone back, stale records of the same size passed. Records that open a term all have the same size, so that took no luck.

## Options

| option | cost |
| --- | --- |
| refuse every such gap | damage to one disk can keep a partition down |
| chain all records by checksum, as TigerBeetle chains its headers | four more bytes in every record, and a second layout for every reader |
| keep each replica's own list of where terms begin | one more file to sync at each change of term, which can be damaged or put back too |
| **let the record that opens a term name the term before it** | nothing. That record has no body, so the term fits in its length field |

## The design

The length field of such a record held -1. It now holds -1 minus the term of the record before it. Old records read as naming term 0, which means unknown. The leader sets the field, since records are the same bytes on every replica.
Release 0.9.3 would take the new value for an ordinary record of no length, so leaders write it only once cluster version 0.10.0 is recorded.

`Remains` takes a peer's records up to the last one for which one of these holds:

- A part of its header is left on the disk.
- The next record's header lies where it should, in this file or at the start of the next, and implies its term.
- It is the log's last record, and has the term that the log remembers.

This deleted `Remains.fit`, `leavesNoOtherTerm`, `Repair.takeIfOfLaterLog` and the call `raft.status`. Commit 6846099f last holds them in a release.

## Limits

A gap that ends just before a record of an earlier release, which names no term, waits for a peer that knows its records as committed. A peer knows that once it has any later record that was written after their commit.

## Tests

`RemainsTest` destroys every run of records in a log of six terms, with the first file ending after each record in turn. Each gap must take the right records, and none of a log that parts from it anywhere in the gap.
`DiskFaultsTest.lastRecordsOfSeveralTermsThatAreDestroyedWholeAreMended` is unchanged, and passes without the third member.
