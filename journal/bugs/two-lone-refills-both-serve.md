# Two sides that had each refilled themselves both served for good

## Found by

An independent test of the unreleased fixes for 0.9.2, by a model.

## How it showed

In a partition, each side lost two of control's disks and got `refill --alone`. With the link back, both took writes and gave different answers.

## Cause

Each side had lost the other's lineage and recorded a random one. Neither knew the other as its kin, so no rule of `Pairing` applied.

## Fix

Two lone sides count as kin, so their lineages decide. Both refills must have been made by 0.9.2 or later. Two clusters that were made from one cluster file, and are both lone, also pass for kin.

The first try changed only `Precedence`. One side stopped, but its refill drew a lineage that was foreign to its logs, and its log nodes did not become ready. `RefillOrder.draw` now goes by the same rule.

## Test

`SurvivorTest.oneOfTwoLoneSidesStopsAlthoughBothForgotTheOthersLineage`, and `faults/refill/two_lone_refills_serve_side_by_side.py`.
