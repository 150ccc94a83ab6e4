# `refill --from-stopped` never ended

## Found by

An independent test of leads to lost data in release 0.4.0, by a model.

## How it showed

Both sides' logs were restored from copies older than control's. The source stopped again at once, and neither side could be refilled.

## Cause

The source's cuts named events that no log had, and control's cuts could only grow.

## Fix

When a stopped side becomes a source, control commits a cut that goes back to what its log holds, and records the loss as a refill of its own, so that sessions are told. Any source does the same for the other side's stream, if the refill has kept less than its cuts name.
Every node that has seen the earlier cuts restarts.

My first version restarted nodes only for the side's own refill. Its list node then waited for ever for a cut that a second step back had given up.
Refilling each side from the other in turn was considered, but copies the log twice.

Cost: a record's `advance` can be negative. The source must run this release.

A later run showed that [the restarts came late](refill-from-stopped-waits-for-late-restarts.md).

## Test

`PutBackTest.aSourceWhoseControlIsNewerThanItsLogStillFillsTheOther`, which fails on 199fe28. `faults/refill/refill_from_stopped_never_ends.py` passes.
