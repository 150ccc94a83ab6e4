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
| 9e49a52d | all changes together: a rolling upgrade from 0.7.0 under load, then 11 finished purges beside moves and rollbacks | 14 restarts, then 16 | 75,000 | no wrong answer or mismatch, and no file had a marked text of the 5,093 deleted posts |
| 9e49a52d | wiped row nodes during 11 finished purges, with 9 copies from siblings | 12, of which 9 were wipes | 23,000 | the same, for 1,505 deleted posts |

`feedshift dev --dir` kept every acknowledged write through two SIGKILLs and a SIGTERM, and refused a second process on its folder.

Two more checks passed on 9e49a52d:

- A new cluster imported the upgrade run's export, which had 8,283 erased lines among 74,972. Its answers matched the model before and after a move and a purge.
  A second import in the west found only duplicates, a verification passed, and the new export had the same events.
- `feedshift chaos --minutes 1.5 --rate 150 --seed 82`, limited to eight kinds of fault, drew a freeze, a wipe, a kill, a starved side and a restart of all nodes.
  It found nothing wrong in 19,901 answers, and left no process behind.

## The purge that never ended

Once writes had stopped, a purge on the row store never ended, and row files kept the deleted texts. Purges under load ended, which hid it.
`faults/erasure/purge_of_a_quiet_cluster_never_ends.py` fails on db99b35e, passes there while writes go on, and passes on 89b0e653.

## Two bugs in the merged code

Each script failed in both of its runs on 9e49a52d, and its control passed. Neither bug gives a wrong answer.

**A gateway that starts after a heal refuses reads until the catch-up ends.** `Freshness` counts the sides as parted only if that gateway saw the link fail.
`faults/reads/gateway_started_in_a_catch_up_refuses_reads.py` slows a list node with signals, which gave catch-ups of 14 and 24 s. The new gateway refused all 13 and all 48 reads that its sibling served.
One that restarted just before the heal refused none of 22.

**A backup does not restore at the first try if an erased post's delete is a rival.** `Importer` sends erased lines before it settles rivals, so the cluster lacks the delete and answers 400.
The rivals are still saved afterwards, so a second import succeeds. `faults/importing/import_fails_when_an_erased_posts_delete_is_a_rival.py` shows it, and passes without the purge.

## Two leads that reading weakened

- Erasure does not wait for a late row copy that digests a cut from before a delete. But `Verifier.agreeingLate` only looks for agreement, so a digest that differs records no mismatch. No run forced this order.
- A stalled export no longer holds erasure back after 20 s. But the log then refuses to send an erased post without its delete, so the export breaks off. This was not run either.

## The checker and the longer catch-up

A longer deadline for every partition would have loosened all existing tests. So only a fault that is recorded as `OVERLOADED_PARTITION` gets more time.
Each event is then due when a catch-up that gains half a second each second would reach it. Each answer must be as fresh as its header says, and only a session's 503 is excused.
So far only `CatchUpsTest` records such a fault.

## Not tried

- A move that is large enough to sort changes during its fetch, and the loss of one of several list nodes.
- Hot sets through disks that are put back, and a refill after a purge.
- Erasure in an archive. The earlier runs had one, but did not check that a segment reached it. Disks from before a delete could meet its erased post there.
- The other faults of `chaos`, above all `drain`, `restart_in_turn` and `lose_dc`, which also take over new processes.

## The scripts of fixed bugs

Beside CI's share, 62 more scripts ran on 0.7.0, on an overloaded machine. Of those, 59 passed and two were cut off for time.
`frozen_survivor_halts_the_refilled_side` failed in its set-up, since the survivor had saved all the events that it was to lose. It passed on a later build, so its set-up races. It was not changed.

On the release's last code, 606bfbc4, CI's 39 scripts and 47 others passed. Eight more were cut off for time, and the rest did not run.
