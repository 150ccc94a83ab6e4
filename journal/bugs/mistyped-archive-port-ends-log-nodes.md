# A mistyped archive port ended all three log nodes

## Found by

An independent test of the clients and the archive in release 0.4.0, by a model.

## How it showed

With port 90000 in `endpoint`, the nodes started and were ready. Once the log passed `local_mb`, all three ended with `IllegalArgumentException`.

## Cause

The cluster file's check ignored the port. `S3Store` caught only the client library's own exceptions, and the archiver takes any other for a bug and stops the node.

## Fix

The check refuses such a port. Any unchecked exception of the client now counts as a failure of the archive, since the port is hardly the only way to one.

## Test

`S3AnswersTest.whateverTheClientThrowsIsAFailureOfTheArchive`. Without the fix it gets `IllegalArgumentException`.
