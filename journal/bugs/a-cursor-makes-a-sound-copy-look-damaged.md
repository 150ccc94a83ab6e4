# A cursor makes a sound copy look damaged

Fixed before release 0.12.0.

## What happened

`DerivationTest` failed for one random seed with `a feed entry was applied twice`, on a page that was not the first of its feed. A store node takes that error for damage, so it would have dropped a sound copy and rebuilt it, and so would the next node that the gateway asked.

## The cause

A post that is hidden and unhidden has an entry, a removal and an entry again, in three runs. A read with a cursor starts each run at the chunk that holds the cursor's place, and the runs' chunks begin at different entries.
So the read could pass the chunk with the removal, and still meet both entries just before the cursor. It would have left them out anyway, but it first checked that they add up to at most one.

Before takedowns, an entry hardly ever came back in the same place: a delete is final, and an unfollow is a marker.

## The fix

`RowSum` makes that check only past the place from which it has all entries. Merges and digests read whole rows, and check every entry as before.

Test: `DerivationTest.postsThatWereHiddenAndUnhiddenInSeveralRunsCanBeReadFromAnyPlace`.
