# One unreadable file of old identities stopped a data center

## Found by

An independent test of the log, the mirror and refills in release 0.4.0, by a model.

## How it showed

One late event stalled the mirror for good, and every read got 503. The node went on leading.

## Cause

A read error was a passing refusal, and the mirror tried again for ever.

## Fix

A failed read of a local time file is damage, so the index is rebuilt and the leader hands over. A failure to open it is still a refusal. A worker now also saves the batches that a full disk has left behind.

## Test

`OldIdentitiesTest.aLeaderThatCannotReadItsOldIdentitiesRebuildsThem`, which fails on 199fe28. `faults/replicas/one_bad_sector_in_old_identities_stops_a_data_center.py` passes.
