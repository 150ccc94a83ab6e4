# Erasure could miss its deadlines

## Found by

A review of the documents against the specification, by a model. It was a known issue.

## How it showed

With no purge, deleted texts could stay for more than 8 days on the disks, or 30 in the archive.

## Cause

- A pass rested for 4 seconds after each file, whatever the log's size, and so took a day for each TB.
- No pass over the disk began while another was in the archive, which may be large or down.
- A copy that was built from the archive got the texts that the archive still had.
- The copy of a paused move learned of no deletes, and was never merged.

## Fix

A pass speeds up as it uses its time (`Pace`). One that has been in the archive for a day is suspended whenever the disk is due.
A log node takes deleted texts out of each range that it gives to a store, as it does for an export.
A paused copy is merged as far as it has come. It is emptied, with all that was fetched for it, once its node's copies have lacked erasable deletes for 7 days (`PausedCopies`).

A late pass takes the disk without a limit. A replay below the horizon reads the range's part of the post directory twice, and looks up each edit, which was not measured. A backfill that is paused for a week begins again, even if nothing was deleted.

**Still open:** a damaged object that no log uses keeps its texts until an operator deletes it, and so do the damaged bytes of an old log. A purge names them, and is not done.
Blanking what cannot be read was weighed, and not tried: an archive that only misreads for a while would then lose good events, which old disks may need.

## Test

`ErasureDeadlinesTest` has a case for each cause, and the open one is marked as expected to fail.
