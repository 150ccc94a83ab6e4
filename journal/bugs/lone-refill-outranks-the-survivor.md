# An abandoned side that refilled itself stopped the survivor

## Found by

A reading of 0.9.1, by a model. A simulation then showed it.

## How it showed

In a partition, the east abandoned the west, and the west got `refill --alone`. When the link returned, the east stopped with "it was abandoned". Disks from before a refill of the west did the same.

## Cause

Of two sides that do not name each other, the one with more refills goes on. A refill with no source adds two to that count, since sessions need them, although nobody has witnessed it.

## Fix

`Precedence` knows such a refill by [a mark](once-lone-survivor-gives-way.md). That side gives way to one that has abandoned it, or has seen more refills than its old logs had. As in any tie, it does so only once the other answers, so a side that returns after months waits for `vouch` and stops nobody.

Refusing the command would not do. The side may never have heard of its abandonment, and its logs may be all that is left.

If both sides have refilled themselves, nothing tells them apart, and their lineages decide. No format changes. A survivor that still runs 0.9.1 stops as before, and the other side may stop too. `refill --from-stopped` mends that.

## Test

`SurvivorTest.anAbandonedSideThatRefillsItselfGivesWay` and `disksFromBeforeARefillThatRefillThemselvesGiveWay`.
