# Siblings lent copies that held no event

## Found by

A test of release 0.9.3 on real processes, by a model.

## How it showed

In a cluster that had been made with `--store row` moments before, an emptied row node logged that its siblings' files "were not sound". It replayed the log 5 s later. No answer was wrong.

## Cause

A sibling lends the files that it has saved, and saves first only if it has never done so. These had been saved once, while they were empty. The borrower took them, found its copy still empty, and tried the next sibling.

## Fix

A sibling whose saved files hold no event refuses, and saves its copy at once. The borrower asks again half a second later.

## Test

`ShippingTest.siblingsThatWereSavedEmptySaveTheirEventsBeforeTheyLend` fails without the fix.
