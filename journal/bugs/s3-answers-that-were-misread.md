# Two answers of S3-compatible services were misread

## Found by

A study of public reports about such services, by a model, with stand-ins that answer as the reports say. No real service was tried.

## How it showed

- After three answers of 400 `RequestTimeout`, a node sent a segment with no `If-None-Match`. That upload stalled, landed after a purge, and brought the texts back while the purge was `done`.
- A service without versioning named a version for each upload, and answered a listing of versions with 501. A purge erased everything there, and never ended.

## Cause

Every 400 counted as the refusal of a condition. And a 501 for the listing counted as "no versions" only if uploads had got no version's id.

## Fix

An upload goes without its condition only after 501, after an error code that says that a header or an argument is not supported, or after 412 while the condition holds. Any other failure is repeated with the condition.
A service that does not implement the listing of versions has none. Uploads by a node that is no owner now have a condition too.

## Test

`S3ErasureTest`, and the scripts `upload_after_a_400_undoes_a_purge` and `purge_never_ends_on_a_bucket_that_has_no_versions`.
