# The count of a large account's erasures always got 503

## Found by

An independent test of earlier leads, by a model.

## How it showed

After an account's million posts were deleted, `GET /v1/admin/erasures/{user}` got 503 at every try. Each try kept the stream's readers waiting for up to 12 s.

## Cause

Each replica walked all of the account's posts in one task, and kept a boxed hash of each. The gateway gave up after 2 s and asked again, and the earlier walks went on.

## Fix

The count goes on in steps, between which other reads run, and the repeats of one question join it. The gateway waits for as long as a replica says that it is still counting. Posts need no hashes, since twins share a cell, and those of edits have a bound. See [the design](../bounded-calls-to-the-log.md).

## Cost

The call takes time in proportion to the account's posts. The query has one more field.

## Test

`LopsidedHistoriesTest`, whose call "erasures" grew with the history, `PostDirectoryTest.deletedTextsCountOnceHoweverLittleMemoryThereIs`, and the script `erasures_of_a_large_account_get_503`.
