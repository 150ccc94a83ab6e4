# An empty peer vouched for old disks

## Found by

An independent test of leads to lost data in release 0.4.0, by a model.

## How it showed

A side that waited on old disks began to serve, with a deleted post, when the other side was started empty with `--new-cluster`.

## Cause

`RecoveryCoordinator` took any answer that changed nothing for a confirmation.

## Fix

Only a peer that is paired with this side and past its founding or refill counts. So one that is being refilled, or is another cluster's, does not either.

Cost: a refill's source whose control restarts as a whole needs `vouch`. `refill` says so after a minute, and `--from-stopped` gives that word itself.

## Test

`PutBackTest.aPeerThatIsEmptyVouchesForNothing`, which fails for a new and a refilling peer on 199fe28. `faults/old_disks/empty_peer_vouches_for_old_disks.py` passes.

Two tests relied on the bug. `ForeignDataTest.anotherClustersDataCenterStopsAndTheRightOneDoesNot` now checks that the restarted side waits, vouches, and then makes its earlier checks. `Disaster` vouches for the source after a storm in a refill.
