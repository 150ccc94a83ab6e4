# `import --check` passed an export that was there twice

## Found by

An independent test of import, export and the archive in release 0.4.0, by a model.

## How it showed

A file to which an export had been appended twice was called whole, with twice the events.

## Cause

The check paired the stamps and added up their counts and checksums, and two equal exports add up too.

## Fix

`--check` fails if two exports with events start at the same place, also by way of empty exports between them. That covers two different full exports, and two pieces that go on from one. An import still takes such input, since it saves each event once.

Cost: two full backups are now checked one at a time.

## Test

`InputFilesTest.theCheckFailsIfExportsRepeatEachOther`. On 199fe28 the doubled file exits with 0.
