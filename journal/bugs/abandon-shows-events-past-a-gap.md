# `abandon` shows later events without earlier ones

This is open.

## Found by

An independent test of 0.9.1's core, by a model.

## How it showed

One partition of the west stopped being mirrored, and the others went on. After the west died and was abandoned, the east showed later posts without earlier ones.

## Cause

The survivor [shows all that it has mirrored](abandon-hides-mirrored-events.md), and the earlier posts never arrived.

## Fix

There is none that keeps both promises. The survivor holds post 4 and lacks post 3, perhaps for ever. It must either show 4 without 3, or never show a saved event that it holds.

One design was worked out and not built: show only positions that every partition has confirmed to be its end. A side that dies under load confirms none, so its last saved events, deletes among them, would be missing from all reads and exports. A refill from empty disks would show the same gap in the end.

So the missing events count as lost with their data center, and the rest keep each actor's order.

## The conflict, exactly

It was examined again for 0.9.3, by reasoning. The two demands are:

1. Events become visible in the other data center in the order in which their home showed them. That is the contract's fourth rule for readers.
2. After `abandon`, the survivor shows and exports all that it holds.

In the script, the west shows post 3 and then post 4, and only 4 crosses the link. The first demand forbids every answer with 4 and without 3. The second requires 4, and no node has 3. So no answer meets both.

Letting reads stop at the lost side's last whole cut meets the first by giving up the second. It fails `abandon_hides_events_that_were_mirrored`, whose events are in no cut. Exporting more than reads show does not mend that, since that script reads too.
The design above, with confirmed ends, would pass both scripts, but only because neither checks the other's demand. In the usual loss, where a busy side dies at once, it would hide the last saved events although they may have no gap.

**The contract's letter prefers the order.** Its fourth rule has no exception, while it promises freshness abroad only to connected sides, and does not state the second demand. So today's answer breaks the contract, and this stays a bug.
But for a side that never returns, holding back is no delay. Saved events would never count and a saved delete would never act, which breaks the brief's promises that every saved event counts and no entry is missing. That is why the behavior was kept.
Only the operator knows whether the disks will return, so a way to keep the order whenever it can be kept is an `abandon` in two steps: go on alone, and later give the missing events up. That changes what the command promises, and was not built.

## Test

`faults/abandon_shows_events_out_of_their_order.py` and `CutPlannerTest.anAbandonedSidesEventWaitsForAnEarlierOne`, which are expected to fail.
