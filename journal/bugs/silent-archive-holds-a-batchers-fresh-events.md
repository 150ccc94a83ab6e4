# A silent archive holds a batcher's fresh events for 4 s at each old event

This bug is open.

## Found by

An independent test of the clients, by a model, as a lead.

## How it shows

A log node waits 4 s for a silent archive before it refuses a request, even if it has just waited in vain for another. A batcher has one request in flight, so each further actor's old event holds everyone for that long. Nothing is lost.

## Cause

Only the log knows which events need the archive, and it cannot tell a silent archive from a slow one.

## Fixes that were weighed, and not built

| design | why not |
| --- | --- |
| the batcher sets aside, unsent, every event that is as old as one which was refused | age alone does not say what needs the archive, so events that are saved today would wait and fail |
| the log refuses at once while an earlier lookup is overdue | it refuses writes that a slow or recovered archive would serve. Each partition would also pay the 4 s again whenever its overdue call ends |

## Test

`ArchivedLogTest.anArchiveThatIsKnownToHangHoldsNoFurtherRequest`, which is marked as expected to fail.
