# The bugs of 0.9.0, and what 0.9.1 does about them

A record of that release. The [known issues](../docs/known-issues.md) say which bugs are open today.

Each fixed bug has a file in [bugs](bugs), and a line in the [changelog](../CHANGELOG.md). This page lists the rest. [What the fixes cost a move](runs/cost-of-0.9.1.md) has a page of its own.

## The unreleased 0.10.0

Commit 3336e072 holds it, and is merged with none of its changes. Its fixes for receipts, a refill's views, a second move's source and a rebalance's status were taken over or done again.
Its other known bugs concern features that are not in 0.9.1.

## Fixed in part

| bug | what is left |
| --- | --- |
| Short texts survive a purge | A post with two long ids keeps up to 7 bytes, if it was saved before all nodes had run 0.9.1 together. That includes a new cluster's first moments. Whoever has the files can also work out any text of up to 8 bytes from its hash |
| A copy of a cluster erases its original's posts | Deployed nodes cannot tell a drill from a restore. Nor can a local copy whose original has been renamed |
| A replaced machine forms a second majority | Two replaced machines of one group still do. Two control nodes that get the older file still undo a replacement |
| A refilled side serves without a stranded log | It does not wait for a drained node that was down at the order |
| A damaged last entry | It is not repaired if several records are destroyed whole, and more than one term has passed |
| A side stays down on its newest disks | The fix needs the link, and one member that has run since the stop |
| An abandoned side acknowledges writes | Machines that reach no control node of the other side still do |
| `abandon` hides mirrored events | If control's leader changes meanwhile, reads and exports can briefly lack the last ones |
| A lone side cannot serve its log again | By reading, `refill --alone` on a side that was itself abandoned can stop the true survivor |
| A deeper loss is never told | Two restores with no write of the batcher between them count as one |
| A needless 409 after a restore | It still comes if either side restarted as a whole between the copy and the restore |
| A second move serves uncompared copies | A rebuilt source that still serves does, and so do rebuilt target copies in a pause |
| A store's history is not proven | `CopyCheck` still takes a timeout for an answer, for a moment before the new era is recorded |
| Refreshes across `abandon` | After five minutes, the survivor's own outages count toward the two minutes |
| A suspended gateway | A hypervisor can hide a pause from all clocks |
| [Chosen ids](bugs/chosen-ids-make-work-quadratic.md#what-is-left) | Stored keys still have public hashes |
| A node that missed the upgrade to views | A rollback with no live row copy still hands it the reads |
| `migrate start` before the move is open | A client file is not guarded |
| `erasures/{user}` | It does not count stray edits from before the upgrade |
| nginx beside a dead machine | An admin call in the first 3 s can hang |

## Caused by a fix, and open

A side that is refilled while it runs 0.9.0 gets padded short texts, and answers their repeats with 409. By reading, it cannot parse their erased form. The upgrade steps avoid it, but nothing refuses it.

Independent tests, by a model, found three more bugs that fixes had caused, which are mended: a refused `abandon` that stopped the other side, a drain beside 0.9.0 that never ended, and a busy refresh that missed what `abandon` shows.

## Not reached

- An erased post in the archive, after both sides go back to before its delete.
- The cause of the one "Bad file descriptor", and the other things that were seen only once.
- A catch-up, a surge, an import or a refill that fails others' reads, and a move that stalls writes.
- Room for views, deletes in a full list store, and a cluster's slow first reads.
- The live page in a second move and after `abandon`, `deploy`'s size of views, and `migrate plan` for a second move.
- Builds that have all begun do not give way to the shards of a lost list node.
- Slow links, a small MTU, and a follower that gets all polls.
- Random overlaps of procedures in the simulation, erasure's 8 and 30 days after each procedure, `chaos` in CI, and the checks that were loosened before 0.9.0.
- The caveats in the docs, and their contradictions.
