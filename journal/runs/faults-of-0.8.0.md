# Fault runs on the way to 0.8.0

Each run had real processes on four busy cores, random commands of the move, and often two faults at once. Two checkers that share no code with the project judged it.
One held every recorded call against the promises. The other kept an exact model of a heavier load, with texts of up to 32 KB, resends and conflicts.
It checked writers' own reads, and at the end the export, every user's counters and a sample of feeds on both stores. Neither judges delays.

| commit | aim | faults | events | result |
| --- | --- | --- | --- | --- |
| 98af50ca | pipelined appends, the mirror's window, the memtable, hot sets of 1 and 4 MiB | 27 kills, pauses, wipes and cuts | 95,000 | no wrong answer |
| 98af50ca | hot sets through refills | 4 refills | 23,000 | no wrong answer |
| db99b35e | erasure, with 15 finished purges | 14 | 64,000 | no wrong answer, but **the last purge did not end** |
| a8dca9ae | row copies from siblings, of which 13 were made | 32, mostly of row nodes | 92,000 | no wrong answer |
| 0d1a6065 | 64 appends in flight, and hand-overs | 28, mostly of log nodes | 58,000 | no wrong answer |
| 89b0e653 | erasure again, with the same seed, for 90 s in place of 130 | 10 | 47,000 | no wrong answer, and no file had a marked text of the 3,199 deleted posts |

`feedshift dev --dir` kept every acknowledged write through two SIGKILLs and a SIGTERM, and refused a second process on its folder.

## The one bug

Once writes had stopped, a purge on the row store never ended, and row files kept the deleted texts. Purges under load ended, which hid it.
`faults/purge_of_a_quiet_cluster_never_ends.py` fails on db99b35e, passes there while writes go on, and passes on 89b0e653.

## The checker and the longer catch-up

A longer deadline for every partition would have loosened all existing tests. So only a fault that is recorded as `OVERLOADED_PARTITION` gets more time.
Each event is then due when a catch-up that gains half a second each second would reach it. Each answer must be as fresh as its header says, and only a session's 503 is excused.
So far only `CatchUpsTest` records such a fault.

## Not tried

- A run on the commit that has all of these changes together.
- A catch-up of over ten seconds. By the code, a gateway that starts after the heal answers 503 until it ends.
- A move that is large enough to sort changes during its fetch, and the loss of one of several list nodes.
- A rolling upgrade under load, the import of an export with erased lines, and hot sets through disks that are put back.
- Erasure in an archive. The runs had one, but did not check that a segment reached it. Disks from before a delete could meet its erased post there.
- A late row copy that digests a cut from before an erased post's delete. Erasure waits only for verifications that have not passed.
