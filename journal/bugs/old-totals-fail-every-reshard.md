Outdated: see [what old releases leave behind](../old-totals-and-old-tops.md).

# One post from before the upgrade made every reshard fail

## Found by

An independent test of the operator's tools, by a model.

## How it showed

On 0.9.0 with the view `graph`, a user checked in at a restaurant whose id gave the post's two facts one key. After the upgrade, each move to a new row store ended in a mismatch, and a rollback barred the row copies.

## Cause

A fix of 0.9.1 changed what two tables hold for such a post, and old copies kept their rows.

## Fix

A copy records whether log nodes of today's release derived all of it. Its digest's report says so, and names the buckets that have changed between releases. Control compares those only among current copies.
If a shard's copies differ only there, `Renewal` has the row copies that are not current replayed, one at a time. That also mends the wrong total.

A new version of the files was the first idea. Each row node would then replay in the middle of the upgrade, from log nodes of both releases, and be outvoted by its old siblings.

The cost is that real damage to those three tables of an old copy is no mismatch: the copy serves until its turn to be replayed. An old list copy keeps its totals until its node restarts.
A wrong total from 0.9.0 stays until a verification meets a newer copy, or a reshard leaves the store. Control of an earlier release still takes the difference for a mismatch, and settles it by a replay.

## Since 0.9.3

A reading by a model found two more gaps, and tests confirmed them.

- The sums of a second move took any of a shard's agreeing digests. One old copy could so hide three tables although a current one stood beside it. They now take a current digest if one has come.
- Old copies were replayed in the order of their seats, so a damaged one could serve through two replays of sound ones. The copy whose digest has the least support now goes first, as soon as its siblings are live.

Since then, [the leniency lets no copy cut over](resumed-backfill-cuts-over-with-wrong-totals.md), and a source shard that has only old copies is replayed if the sums differ. Two things are left.

- An old copy that differs is not barred. A bar covers the whole copy, so three copies with one wrong total would stop all of the shard's reads, which is the bug above.
- A wrong total still waits for a verification that meets a newer copy. Only a replay can find it, so every cluster with `graph` would have to replay all of its shards unasked after an upgrade. That was weighed and not built, since only a restaurant id that was computed for the purpose makes such a total.

## Test

`SecondMoveTest.oneCurrentSourceCopyIsEnoughToFindATargetsWrongTotals` and `ArbiterTest.theOldCopyWhoseTotalsDifferIsTheFirstToGo` cover the two gaps.
`ArbiterTest.oldTotalsAreMendedWithoutAVerification` is expected to fail.

`ArbiterTest.copiesWithAnEarlierReleasesTotalsServeOnWhileEachIsReplayed` and `oldTotalsExcuseNoOtherDifference`, `SecondMoveTest.aSourceWithAnEarlierReleasesTotalsCanBeLeft`, `StepChecksumsTest`, `faults/reshard/one_post_from_before_the_upgrade_fails_every_reshard.py` and `faults/verification/wrong_total_from_before_the_upgrade_bars_all_row_copies.py`.
