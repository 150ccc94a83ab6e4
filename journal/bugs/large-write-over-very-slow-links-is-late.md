# A large write over very slow links is not saved in time (open)

## Found by

A review of the known limits, by a model.

## How it showed

With each log node sending at 3 Mbit/s, a write of 1 MB gets no answer in the client's 8 s, though its two copies need under 6 s.

## Cause

Large requests are [not transfers](../transfers.md#what-is-left), so their timeouts do not allow for a slow link. Where the time goes was not traced.

## Fix

None was tried, since it would change the timeouts by which the log finds a failed node. The other limits in that list stay too, and have no test.

## Test

`aWriteOfAMegabyteIsSavedInTimeOverTheLogNodesNarrowLinks` in `NarrowLinkTest` is expected to fail.
