# `refill` in a copied folder acted on the original

## Found by

A second independent test of the operator's tools, by a model.

## How it showed

A stopped local cluster was copied, and `refill --dir COPY` started the nodes on the original's data folders, whose logs it set aside.

## Cause

`local start` checks that a node's data is inside the folder, and the launch that `refill` uses did not.

## Fix

Both make the same check.

## Test

`LocalClusterTest.aCopyStartsNoNodeOnTheOriginalsData`, and `faults/refill/refill_of_a_copied_folder_acts_on_the_original.py`, which failed before and passes.
