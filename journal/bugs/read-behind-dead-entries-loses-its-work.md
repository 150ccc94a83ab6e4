# A read behind very many dead entries lost its work, and held others up

## Found by

An estimate that [an earlier fix](first-page-behind-dead-entries-is-slow.md) left, listed as K59. Counting in a module test confirmed the cause.

## How it showed

A read that exceeded its budget had gained nothing: a hundred tries passed the same 4,096 entries. Without a budget it ran whole, for about 2 s behind 20 million deletes, whether or not anyone still waited. Such reads of all other feeds on that node waited behind it, and were refused after 0.6 s.
A viewer with an own follow or delete over the cut left nothing for the next read at all.

## Cause

Only a finished read was remembered. And a run's void entries were skipped ahead of the other runs, so there was no one place that a read had come to.

## Fix

Reads pass void entries in the feed's order. One that gives up leaves its entries and its place in `KnownStretches`, and the next goes on from there.
In its queue a read gets turns of two million entries, with other feeds' turns between them. Calls for one stretch share the place, so a repeated call joins the first. A call gets no turn after 1 s, when its gateway has given it up.

## Cost, and what remains

Entries that an unfollow has voided are now compared across the runs too, which was not timed. Those below the page's end are no longer passed.

Passing is no faster. So a first read behind some 20 million deletes can still get 503, and its retry ends the work. The place is lost when the row changes, since a late post can land among the dead entries. Reads that give up now also pay for the merge that drops those.

## Test

`LongReadsTest.aReadThatGivesUpLeavesItsPlaceForTheNext`, and the two tests after it, count the tries. `aReadGoesOnThoughItsRowChangesBetweenItsTries` is expected to fail.
