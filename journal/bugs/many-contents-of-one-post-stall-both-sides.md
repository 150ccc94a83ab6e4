# Many contents of one post stalled both data centers

## Found by

An independent test of this release's changes to backups, by a model. No release had it.

## How it showed

One restore call with 5,000 check-ins of one identity, as from a file with a constant id column, gave all users 429 and 503 for a minute.

## Cause

The first fix for [three contents](backup-with-three-contents-does-not-restore.md) dropped the limit altogether. I had checked that the post directory ranks any number of siblings, and not what that costs: it writes all of them into each one's cells.

## Fix

A restore saves at most 16 contents of an identity. A refill or a restore beside a partition adds one at a time, so a cluster gets past that only if an operator restores a dozen contents of one event on purpose. Its export then names the rest as conflicts, and `import` exits with 1. Making the directory linear would lift the limit, but changes its stored format.

The same test found that `BackupIT` no longer checked the default restore of a third content. It does again.

## Test

`ManyContentsTest`. Without the limit, all 100 contents are saved.
