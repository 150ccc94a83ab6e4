# The count of a user's waiting texts missed edits

## Found by

An independent test of erasure, by a model.

## How it showed

`GET /v1/admin/erasures/{user}` said 0 while the log had the text of an edit. The edit's post had never arrived, or had been erased before the edit came.

## Cause

The count came from the post directory, which knew only posts and deletes.

## Fix

The directory has a fourth table, with the place of each edit. It takes about 30 bytes for each. Walking the table by id, as first proposed, would have missed late edits. The directory is not rebuilt for this, since its node would be unready meanwhile.
Since 0.9.2, a node reads its log and archive once after the upgrade, at up to 10 MiB a second for each partition, and adds the earlier edits. They are not counted until it has reached them.

## Test

`ErasureProceduresTest.anEditWaitsEvenIfItsPostNeverCameOrIsErasedAlready`, and `faults/erasure/erasures_miss_the_edit_of_a_post_that_never_came.py`. For earlier edits, `StoredClusterTest.oldEditsWaitForErasureAsInADirectoryThatIsBuiltAnew`.
