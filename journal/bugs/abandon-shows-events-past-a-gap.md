Outdated: `abandon` now [keeps the order](../held-events.md).

# `abandon` shows later events without earlier ones

## Found by

An independent test of 0.9.1's core, by a model.

## How it showed

One partition of the west stopped being mirrored, and the others went on. After the west died and was abandoned, the east showed later posts without earlier ones.

## Cause

The survivor [shows all that it has mirrored](abandon-hides-mirrored-events.md), and the earlier posts never arrived.

## No fix meets both demands

1. Events become visible in the other data center in the order in which their home showed them. That is the specification's fourth rule for readers.
2. After `abandon`, the survivor shows and exports all that it holds.

In the script, the west shows posts 1 to 20 in turn. In the run below, the east held all but 3, 10, 18 and 20, which were only on the lost disks.
The first demand forbids every answer that has 4 and lacks 3. The second requires 4, and no node that is left has 3. So the two cannot both hold for the script's case, whatever the design.

## Attempt: `abandon` in two steps

It was built for 0.9.3, in some 50 lines, and withdrawn. Each partition's leader told control when its mirror had last grown, and when a majority of the other side's replicas had last confirmed its end.
The first `abandon` showed the rest of the mirror only if every partition's end had been confirmed after the last event arrived in any of them. Otherwise the survivor went on alone from the lost side's last cut that it had shown. A second `abandon` gave the missing events up and showed the rest.

Each case was run once on real nodes:

| case | after the first `abandon` | after the second |
| --- | --- | --- |
| `abandon_hides_events_that_were_mirrored` | all 12 events are exported and the posts are shown, so it passes | |
| `abandon_shows_events_out_of_their_order` | only post 1 is shown, so it passes | |
| the same, with exports and a second `abandon` | reads and exports have only post 1 | both have 1, 2, 4 to 9, 11 to 17 and 19 |
| the first script, but the west takes 100 more writes just before it dies | the export has 1 event and exits with 0. Ten saved posts are hidden and a deleted one is shown | |

So the attempt passes both scripts, but only because neither checks the other's demand. In the third row, the first step hides 15 saved posts that the east holds, and the second step shows the same gap as today.
The fourth row is the usual loss, in which a side dies under load and confirms no end. The hidden events had been mirrored seconds earlier, and no gap lay before them. That brings [a worse bug](abandon-hides-mirrored-events.md) back.

Exporting more than reads show would mend only the export. A refill from empty disks would also show the same gap in the end.

## Why the behavior is kept

**The specification's letter prefers the order.** Its fourth rule has no exception, while it promises freshness abroad only to connected sides, and does not state the second demand. So today's answer breaks the specification, and this stays a bug.
But for a side that never returns, holding back is no delay. Saved events would never count and a saved delete would never act, which breaks the specification's promises that every saved event counts and no entry is missing.
So the missing events count as lost with their data center, and the rest keep each actor's order. Until `abandon` is run, the survivor keeps the whole order, and says that it is behind.

## Test

`faults/refill/abandon_shows_events_out_of_their_order.py` and `CutPlannerTest.anAbandonedSidesEventWaitsForAnEarlierOne`, which are expected to fail.
