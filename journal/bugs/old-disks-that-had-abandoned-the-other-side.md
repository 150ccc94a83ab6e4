# Beside old disks that had abandoned it, the wrong side stopped, or neither

## Found by

Two independent tests, of whole data centers and of restores, by models.

## How it showed

The east abandoned the west, was lost, and was refilled from it. Then its own disks were put in. After a `vouch`, both sides served over a sound link, each without the other's events.
If the west's nodes had restarted in turn meanwhile, the sound west stopped with "either may be the wrong one".

## Cause

`Pairing` had a special case for a side with an abandoned peer, which returned before the test for a later refill. It also took every pair of unknown lineages for two clusters.

## Fix

`Precedence` decides in one place which side has gone on without the other, whether by an abandonment or a refill. The one with fewer refills stops. Sides with related lineages are never in doubt.

In a tie, a side now gives way only to one that answers. Before, the machines of an abandoned side that had once abandoned the survivor could stop it merely by starting.

It costs nothing.

## Test

`PairingTest`, `faults/refill/old_disks_that_abandoned_the_other_side_never_stop.py` and `faults/refill/sound_side_stops_beside_old_disks_that_had_abandoned_it.py`.
