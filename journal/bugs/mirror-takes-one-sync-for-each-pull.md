# The mirror took one sync for each pull

## Found by

An independent test of faults known from similar systems, by a model.

## How it showed

With syncs of 130 ms and a trickle of writes, the mirror fell behind without end, and every read got 503.

## Cause

Each answer became an entry of its own, and answers came faster than entries could commit.

## Fix

An answer joins the last one that still waits, up to 512 KiB, unless that is a seal or is being looked up.

## Test

`MirrorTest.aSideWithSlowCommitsKeepsUpWithATrickle`. On 199fe28 it has mirrored 175 of 500 events. `faults/links/mirror_takes_one_sync_for_each_pull.py` passes.
