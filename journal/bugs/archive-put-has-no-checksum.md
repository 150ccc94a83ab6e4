# Uploads had no checksum

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

A bucket with Object Lock refuses an upload that has no checksum header, so the archive could not be used.

## Cause

The client's own checksums are off, since other services lack the newer ones, and nothing took their place.

## Fix

Each upload carries `Content-MD5`, which every S3 service knows.

Cost: one more pass over each file before its upload.

## Test

`S3AnswersTest.anUploadCarriesItsChecksum`. On 199fe28 the header is missing.
