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

## Test

`faults/abandon_shows_events_out_of_their_order.py`, which is expected to fail.
