The claims in this entry are [gone](../archive-owner-key.md), and a single file that hangs is [named now](../damaged-bytes-and-erasure.md#a-file-that-hangs).

# `purge --wait` waited for ever, and named no reason

## Found by

An independent test of the operator's tools, by a model, found the first case. A reading of every wait of a purge found the others.

## How it showed

A log node started while its archive's folder was missing. The status said "erasing", and the command outlasted its `--patience`. No text was called erased wrongly.

## Cause

The command gives up only while every status names an obstacle. These states named none:

- The node took the missing folder for a full disk, and awaited its claim, which counted as a wait that ends by itself. A full disk, an archive that failed during the wait after an upgrade, and log nodes that did not answer each other then did the same.
- An archive that hung never failed a step.
- A replica passed over orders that were ahead of its log, as when it was cut off from its peers alone.
- The other data center answered, but did not come to show the deletes.
- When it did not answer, each round cleared that obstacle as it began, so most statuses lacked it.

## Fix

`ClaimKeeper` says why it has no claim: a failed round, a wait of over 150 seconds, or a round that has lasted a minute. A replica reports that while its pass is in the archive.
The gateway names a replica that lacks the order, and a horizon that came no closer to the purge in a round. It shows a round's obstacle only when the round ends.

## What it costs

A replica that takes longer than `--patience` to catch up with the order now ends the command with 1. The purge goes on by itself.

## What is left

This comes from reading. A call that hangs on a single file, while the rest of that disk or archive answers, still shows as work.

## Test

`StuckPurgeTest` and `ClaimKeeperTest`. The script is `purge_wait_hangs_on_an_archive_that_was_not_mounted`.
