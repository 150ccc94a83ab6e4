# A refill that was started over asked to accept a loss

## Found by

A reading of the fix for [the empty log of a refused start](refill-stops-on-the-empty-log-of-a-refused-start.md), by a model.

## How it showed

A refill was started again before the first one's groups had elected a leader. It said that "the file with entry 1 is gone or emptied", and waited for `--accept-loss`.

## Cause

A log with a term and no file of entries looks like one whose files are lost.

## Fix

A replica that enters Raft with no entry first creates the file `unwritten`, and deletes it with its first sync. It lies beside the segments, so a folder that has lost them has no such file.

## Test

`OldLogsTest.aRefillCanStartOverInItsFirstElection`, which fails on 7803ca8.
