# A copy of a running node's folder could get a file that was cut short

## Found by

A review of the code, by a model.

## How it showed

A program that had a large file open when the node deleted it, as `cp` may, read only its first 4 MiB, and saw no error.

## Cause

`Shrinker` frees a deleted file by shortening it. It knew only of the node's own readers and of hard links.

## Fix

It first takes a write lease, which Linux gives only to a file's sole user. Any other file is deleted plainly, and so is every file on a file system without leases.
A reader that opens the file in the microseconds between that check and the deletion is still missed.

## Test

`ShrinkerTest.soDoesOneThatABackupIsReading`.
