# A refill that its source had not accepted passes for a new one for ever

## Found by

A sweep of the simulation's overlapping procedures.

## How it showed

- A side's disks were copied while its refill waited for the link. That refill was started over, and ended. When the copies were put back later, the side refilled itself with no command, and served without
  its writes that were not yet mirrored. Its newest disks then counted as from before a refill. Putting them in and refilling saves those writes.
- `abandon` did not call off such a refill, so the side came back by itself. No answer was wrong.

## Cause

`Pairing.isAskedForARefill` takes any refill that has not recorded an acceptance for one that an operator has just ordered. Nothing in the order says which state of the source it was given in.

## Fix

**Not fixed, and no fix was tried.** The order would have to name the source's state, and the source to record when its peer last changed. That changes the order's file, the mark of a refill, control's origin and the model in `PairingTest`.
Putting the source's version into the lineage would spare the formats, but an earlier release's lineages could not be told from such ones.
A third way is untried too: a control node that starts on such disks could wait until `refill` is run again. That needs no format, but a refill would no longer go on by itself after an early restart.

The random runs take no copy of the disks at such a moment, and expect an abandonment to hold only against a refill that was accepted.

## Test

`StaleRefillTest`, whose two cases are expected to fail.
