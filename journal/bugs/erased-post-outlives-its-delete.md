Partly outdated: an export now [marks the erased line](../lost-deletes-in-exports.md), and writes no early delete.

# An erased post in the archive outlived its delete

## Found by

A review of the code, by a model. It was a known issue.

## How it showed

Both data centers went back to disks from before a delete whose post was erased in the archive. Copies that were built from the archive differed from the restored ones, and an export could not be imported whole.

## Cause

The archive is edited in place, and does not go back with the disks.

## Fix

An erased event proves a delete. So a log replica gives out no range with such an event until its log has a delete of that post, and saves one itself (`LostDeletes`). An export whose cut is older gets that delete as a line too.
The delete has its post's identity, so it takes no id from the author, and it raises no counter, so the real one counts once if it is sent again.

Each erased event in a range costs one look-up in the post directory. A post is shown from the restored stores until something reads its part of the archive.
A data center that went back alone may save such a delete just before the real one arrives, which changes no answer.

An independent test, by a model, showed that nodes of 0.9.1 counted these deletes. So none is saved while a log node answers as an earlier release, and the range then goes out as it did (`implied_delete_counts_on_a_side_that_is_not_yet_upgraded`). An earlier node that is silent is not noticed.

The same test noted that an app's own delete with that identity and time was never counted. `POST /v1/events` now refuses it. The refusal names `time`, so an import sends an exported one to the restore call. One that a gateway of an earlier release has accepted still raises no counter.

An export also had the delete once for each range with the post or an edit. The gateway now remembers the implied deletes of a running export, at about 100 bytes each, and writes each once.

**Still open:** the next `--since` has that delete again, since it is saved after the export's cut (`export_repeats_an_implied_delete`). Failing the first export instead would take one try for each range, and without the line it could not be imported.
The next piece cannot leave the delete out, since a position does not say whether its export had the post erased or whole.

Three more designs were weighed for 0.9.3, and none was built:

- The position cannot name the deletes that were written early. It goes out in a header and in the first line, before any range is read, and the last line must match it.
- A pass over the whole log before the cut would save those deletes in time. It would read the archive twice for every export, and hold back the answer's head for as long.
- An export could read on to its end, so that all such deletes are saved, and then fail once. That trades a repeated line, which an import takes as a duplicate, for a failed backup just after a restore.

Treating an erased event as deleted, with no event in the log, was dropped: the restored copies would never have heard of it.

## Test

`ErasedPastTest` and `ImpliedDeletesTest`. `ErasedPastTest.theNextPieceRepeatsNoDelete` is expected to fail.
