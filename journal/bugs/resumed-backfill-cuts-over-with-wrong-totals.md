Outdated: see [what old releases leave behind](../old-totals-and-old-tops.md).

# After a pause in a backfill, copies with wrong totals cut over

## Found by

An independent test of the core, by a model.

## How it showed

A cluster of 0.9.2 with the view `graph` paused and resumed a shard's backfill. A faulty link then changed one rating on its way to the row nodes. Every verification passed, the shard moved, and a five-star review counted as one star. With a row node dead, it stayed so.

## Cause

The fix for [old totals](old-totals-fail-every-reshard.md) excuses three tables in a copy that is not known to be current. A saved fetch did not say whether it was, so every resumed replay was excused for life.
The excuse also went too far. It was meant to keep a serving store from being barred, but it also let copies cut over, and let `finish` free the copy that contradicted them. The replay that mends such copies waited for dead nodes, and a new leader forgot it.

## Fix

A saved fetch's manifest says whether it is current. Copies that 0.9.2 has marked cannot be told from old ones, so control changed too:

- Before a cutover, nothing is excused against a list copy, or against a source whose digests are current. The shard is `failed`.
- If only old digests excuse the sums of a second move, their shards get a current copy by a replay. The cutover and `finish` wait for it, and compare again.
- `finish` waits while a difference is excused. In a cluster with views, a leader that has not yet judged the shard verifies it first.
- The replay goes on without a dead node. That node's copy is compared before it serves again, and is replayed if it is old and a current copy contradicts it.

## Cost, and what is left

A total that 0.9.0 derived wrongly now fails a first move's verification, like any other mismatch. A `finish` after a change of leader may take one more verification. With one of three row nodes dead, a single copy serves during each replay.

- Old row copies that serve already go on until their turn to be replayed, and they cannot outvote a current copy. So a rollback takes a fresh list copy whose totals alone are wrong, and such a fresh row copy serves until a second one is replayed. To refuse the rollback would close the way out of a store with 0.9.0's totals.
- A second move does not wait for a source shard that cannot spare a copy, since that store needs to be left.
- While one of the compared nodes runs a release before 0.9.2, the three tables are excused as before.

## Test

`RenewalTest`, three cases of `SecondMoveTest`, `SavedFetchPartsTest`, `StepChecksumsTest` and `faults/move/resumed_backfill_cuts_over_with_wrong_totals.py`. Eight of control's cases fail without the fix.
`RenewalTest.oldRowCopiesKeepARollbackFromAListCopyWithWrongTotals` is expected to fail.
