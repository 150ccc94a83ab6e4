# A side that had stopped confirmed the other's old disks

## Found by

Two independent tests, of whole data centers and of restores, by models.

## How it showed

The west had stopped as abandoned, or as being from before a refill. Then the east's disks went back to before that event. With no `vouch`, both sides served again, showed a deleted post and lacked a saved one.

## Cause

`Pairing.isWitness` asked for the phase `SERVING`, which a stopped origin keeps. And the west lifted its stop as soon as the east named it again, although only lost records can make the east do that.

## Fix

`Pairing` is now one ordered table of rules.

- A side that was left behind stays stopped until an operator orders a refill.
- A side that finds the other stopped for an abandonment or a refill of which it has no record has gone back, and stops too.
- A side that had stopped, for any reason, before the asking replica started confirms nothing.

The last rule looks at the time of the stop. If both sides start together on copies of different age, the older one stops within moments. Whether the newer one needs a `vouch` would otherwise depend on who asks first.

The first table still let a stopped side go on when the other had a later refill. `PairingTest` found five steps in which it then confirmed the other's disks, so that stop is final too.

The cost is availability. A side that restarts as a whole beside a stopped one needs `vouch`. If the disks that abandoned a side were themselves the wrong ones, both sides stop, and need `refill --from-stopped`.
An introduction has two more fields at its end.

## Test

`PairingTest` tries every order of seven steps. `AbandonedSideTest.aSideThatHasStoppedConfirmsNoDisks` runs whole nodes.
The scripts are `faults/refill/abandoned_side_vouches_for_the_survivors_old_disks.py` and `faults/refill/side_from_before_a_refill_vouches_for_old_disks.py`.
