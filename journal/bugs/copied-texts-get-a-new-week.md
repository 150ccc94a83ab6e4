# A node that copied deleted texts began their periods anew

## Found by

A simulation of erasure's deadlines, by a model.

## How it showed

With no purge, and log nodes that were replaced every second day, all replicas still had the deleted texts after a week.

## Cause

A new replica counted its days from its own start, though it had copied texts that had waited for days. So did a row node that had borrowed a sibling's files, which alone could make 12 days of the promised 8.

## Fix

A replica that learns a horizon from its peers makes its first pass at once. A row node keeps the goal of its last merge, and merges again within 12 hours if a copy falls short of it. That costs one early pass or merge for each new replica or copy. `merged-at` has a new last field.

## Test

`ErasureDeadlinesTest.nodesThatCopyTextsFromTheirPeersGetNoNewWeekForThem`. The rest of that class, and `PurgeOverlapsTest`, try erasure beside each procedure, and found nothing more.
