# `abandon` was undone by a refill, and refused in a join

## Found by

An independent test of whole data centers, by a model.

## How it showed

Beside a refill that stood still, `abandon` exited with 0, and the survivor took it back at once. In a join whose machines never came, it refused. Either way, exports and erasure waited with no end.

## Cause

Any side that was being refilled ended an abandonment, also the one that had just been abandoned. And an abandonment needed a recorded peer.

## Fix

A refill records that its source has accepted it, and only one without that record ends an abandonment. So `abandon` calls a refill off, also if its nodes come back later, and the next `refill` starts over.
Merely refusing while the refill is heard would have left that second case open.

A side that has never joined is given a lineage, and abandoned under it.

It costs one more control record in each refill. No format changes.

## Test

`PairingTest`, `AbandonedSideTest.itCallsOffARefillThatStandsStill`, `faults/refill/abandon_is_undone_by_a_refill_that_stands_still.py` and `faults/refill/unfinished_join_cannot_be_abandoned.py`.
