# A late upload undid a purge

## Found by

An independent test against the known bugs of other systems, by a model.

## How it showed

The service held an upload back. The node gave it up and sent it again, and a purge erased the object. The first upload then landed, with the texts.

## Cause

All uploads of a segment have one key, and none had a condition.

## Fix

Each upload of a segment first reads the object's entity tag, and sends `If-Match` or `If-None-Match`. That costs one small call. If a service refuses a condition that holds, the upload goes without it, since such services worked before. They have no protection, and only the next pass mends the object. This was tried on stand-ins and SeaweedFS, and not on Amazon's service.

## Test

`S3ErasureTest.anUploadThatLandsLateUndoesNoLaterOne`, and `faults/erasure/late_upload_undoes_a_purge.py`.
