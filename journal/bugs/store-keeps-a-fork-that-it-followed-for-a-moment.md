# A store kept a fork that it had followed for half a second

## Found by

The simulation, in a run by a model. It was not tried on real processes.

## How it showed

One side's log and control went back to old disks, were vouched for and took writes. Then the newest disks returned. The list node had run on throughout, and its shards had an entry of the fork.

## Cause

A node asks control twice a second whether it still has the last record that the node saw. Before it first asked, the store had begun to rebuild from the fork. It then doubted control,
but the side stopped before the six seconds that end in a restart. The newest disks had that last record, so the node went on.

## Fix

A fork begins an [era](session-survives-old-disks-on-both-sides.md) of its own. A node remembers the newest era that it has heard of, doubted or not, and restarts if control's list lacks it.

## Test

`ForkedEraTest` fails without that check.
