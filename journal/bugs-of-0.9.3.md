# What 0.9.3 does about the bugs of 0.9.2

A record of that release. The [known issues](../docs/known-issues.md) say which bugs are open today.

Each fixed bug has a file in [bugs](bugs), and a line in the [changelog](../CHANGELOG.md). This page lists all others that are known. The README's [known issues](../docs/known-issues.md) name their tests.
[What the fixes cost](runs/cost-of-0.9.3.md) and [the fault runs](runs/faults-of-0.9.3.md) have pages of their own. The K and W numbers are those of [the stated limits](limits-of-0.9.2.md).

## Tried and failed

| bug | the try |
| --- | --- |
| [Old short texts](bugs/purge-leaves-a-short-text.md) | A form whose hash the log finds by guessing was built. It stopped exports, and was taken back |
| [Control's old disks reorder events abroad](bugs/controls-old-disks-reorder-events-abroad.md) | Three tries. One mends a part, and neither script passes |
| [The order after `abandon`](bugs/abandon-shows-events-past-a-gap.md) | An `abandon` in two steps was built (47914f2d). It hid saved posts in the usual loss. The order and "show all that is held" cannot both hold once an event is gone |
| [A refill stalls the survivor](bugs/refill-stalls-the-survivor.md) | Its events now come in steps. No write is refused any more, but two reads timed out in the script |

## Fixed in part

| bug | what is left |
| --- | --- |
| [A copy of a cluster acts on its original](bugs/copy-of-a-cluster-acts-on-the-original.md) | Copies of a stopped original can look exactly like its restart. [A refilled side](bugs/side-refilled-after-the-upgrade-counts-as-a-copy.md) with an archive of its own can need its claims deleted |
| [A stale refill](bugs/stale-refill-passes-for-a-new-one.md) | An order that its source never heard of, and one stale order in 32,768 |
| [Old log disks answer readers](bugs/old-log-disks-answer-while-the-newest-come-back.md) | Replicas that did not see the stop, or run an earlier release |
| Destroyed last records | A gap that ends at a new term, or at an older file's end |
| [A wrong list copy serves on](bugs/wrong-list-copy-serves-on.md) | A rollback, which chooses that copy, and the time until a witness returns |
| [Old totals](bugs/old-totals-fail-every-reshard.md), [and their excuse](bugs/resumed-backfill-cuts-over-with-wrong-totals.md) | They stay until a verification, and old copies that serve cannot outvote a current one |
| [Erasure's deadlines](bugs/erasure-misses-its-deadlines.md) | A damaged unused file needs an operator |
| [Chosen marks](bugs/chosen-id-hides-a-post-from-a-refresh.md), [fast clocks](bugs/fast-clocks-make-a-refresh-skip-posts.md) | Marks during an upgrade, and nearly all clocks being wrong |
| [A note from another process](bugs/note-from-another-process-hides-a-deeper-loss.md) | A note that itself comes after a second restore. Only a change of the API could mend that |
| [Bytes after a gzip cut](bugs/plain-export-after-a-gzip-cut-saves-a-garbled-event.md) | A few stray bytes go unnoticed, and one mere cut in 10,000 is refused |
| [A hidden archive](bugs/hidden-archive-passes-for-deleted-claims.md) | A bucket that hides its objects from a node that never held a claim. [A claim on a mount point](bugs/claim-on-a-mount-point-carries-over.md) still carries over if 0.9.2 made it |
| [A purge's wait without a reason](bugs/purge-wait-hangs-without-a-reason.md) | A call that hangs on one file |
| [Deleted claims and old disks](bugs/disks-from-before-the-upgrade-ignore-deleted-claims.md) | A deletion before the nodes' first start |
| [Costly live posts](bugs/costly-live-posts-fail-reads.md) | Mirrored posts are still weighed by number |
| [Loosened bounds](bugs/loosened-bounds-hid-slow-calls.md) | Costly follows, and a move's acknowledgements, miss the restored ones |

## Weighed, and not built

- [A chain from before the upgrade](bugs/chain-from-before-the-upgrade-keeps-the-public-hash.md) keeps the public hash. The marks of missing entries cannot be hashed anew.
- [A refill's mark that a leader of 0.9.2 leaves](bugs/stale-refill-passes-for-a-new-one.md). The design would let stale refills run again.
- [An export repeats an implied delete](bugs/erased-post-outlives-its-delete.md), and [a needless 409](bugs/quiet-side-put-back-gives-a-needless-409.md). Each design was worse than the bug.
- [A silent archive holds a batcher](bugs/silent-archive-holds-a-batchers-fresh-events.md). Both designs would fail writes that succeed today.
- Views beside old nodes abroad (W30), and an added copy that makes its node unready. Each needs a new record in control.
- Slow links, a small MTU on one link, and fair shares behind a proxy (W15).
- Copies that have no witness (K10), the sums of a second move (K46), and a tie in a serving view (K47).

## No fix is possible

[The stated limits](limits-of-0.9.2.md#no-fix-is-possible) and [the list of 0.9.2](bugs-of-0.9.2.md#argued-to-have-no-fix) have these.

## Not reached

- [The public hashes of `likes`](bugs/chosen-ids-make-work-quadratic.md#what-is-left), [a starved node](bugs/starved-node-gets-the-most-cuts.md), and a second move's cutover by shard (W18).
- [A move's rare stalls](bugs/deleted-files-stall-acknowledgements.md), and [a cluster's first reads](bugs/first-reads-of-a-cluster-are-slow.md), which keep `chaos` out of CI.
- The two limits of upgrades from old releases (K13 and K60), and those that need speed work.
- A feed behind millions of deleted entries (K59), which a test did not reproduce. [What was seen only once](seen-once.md) stays unexplained.
- Leads, from reading or from one run:
  - After a restore with the other side silent, lost deletes are saved so slowly that an export may give up.
  - After interrupted runs of `refill --from-stopped`, a rerun exits with 1, and its advice on `vouch` misleads. `vouch` and another `refill` recovered all events.
  - `feedshift_archive_down` stays 0 while an empty mount point stands in for the archive.
  - After a rollback, `resume --wait` once exited with 0 just before the witnesses failed the shard.
  - `start` during an outvoted list copy's replay may stretch the outage over a whole backfill.
  - `RefillSteps` waits up to 5 s for a frozen replica. No read fails meanwhile.
  - A replaced data center that still runs may keep retaking the archive's claims, since its nodes witness each other.
  - A row node that restarted with the archive down once stayed unready for 90 s.
  - One wrong list copy of a content shard frees its sound sibling too.
  - In an upgrade from 0.9.0, a stale `DigestForm` may give a false mismatch at a change of leader.
  - `CutNotes.add` may never advance once its next cut is archived.
  - The proxies' timeouts for clients may break an export whose reader pauses for over 90 s.
