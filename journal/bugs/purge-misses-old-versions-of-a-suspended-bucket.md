# A purge missed the old versions in a bucket whose versioning was suspended

## Found by

An independent test against the known bugs of other systems, by a model.

## How it showed

`purge --wait` exited with 0 while every deleted text was still in the bucket, as an old version. The key had no right to list versions.

## Cause

The node took an upload's answer without a version to mean that the bucket has none, and then ignored a 403 for their listing. A suspended bucket answers in the same way.

## Fix

A 403 now means that old versions may exist, so the purge is not done, and names the right that is missing. The cost is that every key needs `ListBucketVersions`. Making the 403 a failure was not chosen: the pass would never end, and a cluster with an older key would stop erasing its local files too. A pass also goes on to the objects of former holders when it has found old versions.

## Test

`S3ErasureTest.versionsThatCannotBeListedMayExist`, and `faults/erasure/purge_misses_old_versions_of_a_suspended_bucket.py`.
