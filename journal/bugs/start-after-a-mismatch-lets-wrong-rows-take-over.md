# After a mismatch, `start` let wrong row copies take over

## Found by

An independent test of the unreleased fixes for 0.9.3, by a model.

## How it showed

All three row copies were built wrongly, so control replayed the list copy. A `start` during that replay built them wrongly again, and the shard moved. About 150 pages were wrong over 12 s.

## Cause

[The replay of a doubted list copy](wrong-list-copy-serves-on.md) brought this. A list copy that is being replayed counts as lost, and row copies then take over with no witness but each other.

## Fix

A failed shard takes no further step while its list copy is being replayed. It waits in `FAILED` too, so that a rollback and a `start` do not get round the rule. A list node that is dead or lacks room is not waited for.

A later test of the core, by a model, got round it with `verify`, `rollback` and `start`, since the first took the shard out of `FAILED`. The rule now holds in that verification too, and for as long as the list copy is barred.

## Test

`ServingListCopyTest.wrongRowCopiesDoNotTakeOverDuringThatReplay`, and `faults/verification/start_after_a_mismatch_lets_wrong_rows_take_over.py`. For the way round it, `aVerificationDoesNotLiftTheWaitForThatReplay` and `faults/verification/verify_lifts_the_wait_for_a_list_copys_replay.py`.
