# The plan underrated the row disk many times over

## Found by

An independent test of verification, by a model.

## How it showed

`migrate plan` foretold a peak of 5 MiB, and the row files took 128. The check before `start` used the same figure.

## Cause

Both scaled the list copy's bytes, which held references. A row replay writes the entries.

## Fix

A list copy counts the entries that its steps did not write, and those that references later replaced. It reports the lower of that sum and 256 for each reference, in a new last field of its report. The plan and the check add it. An older list node reports 0.

A first try counted only the entries that were not written. It came out too low, since a reference also voids the author's entries from earlier steps.

One part is still an estimate: where the log cut a new follower's earlier posts short, they count twice.

## Test

`HoldsAgainTest.thePlanCountsTheEntriesThatReferencesStandFor` fails on 0.4.0. `faults/move/plan_underrates_the_row_disk.py` passes.
