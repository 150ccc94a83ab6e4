# A survey for garbage erased sound row copies

## Found by

An independent test of the stores, by a model.

## How it showed

A user unfollowed five authors, and followed them again in a large request. All three row nodes logged `a feed entry was applied twice`, and erased the shard.

## Cause

The survey merged a sample of all the store's files, and skipped the memory runs between them. With the unfollow still in memory, two files held the same entries, which a merge takes for damage.

## Fix

The survey reads only the files below the first memory run. The flush that follows asks for another survey. No other merge takes runs that are not neighbours. It costs nothing.

## Test

`SurveyTest` reports the damage on 0.4.0. `faults/stores/survey_erases_sound_row_copies.py` passes.
