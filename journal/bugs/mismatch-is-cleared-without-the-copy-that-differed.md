# A mismatch was cleared without the copy that differed

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

The list copy differed from the row copies, and `finish` waited. The list node went down, and a row node was rebuilt. The mismatch vanished, `finish` freed the only right copy, and 40 of 40 pages were wrong.

## Cause

Any verification in which all who took part agreed cleared the mismatch. Control had not recorded who differed.

## Fix

Each shard records its disputed copies, and `Comparison` ends a mismatch only when they have agreed or been freed. A disputed copy that returns is compared by itself.
The same mistake was in two more places. `verify` on a `failed` shard passed without the odd copy. And a row copy that was away during a mismatch kept its standing, though it could be just as wrong.

A first version also waited for an absent list copy whenever a rebuilt row copy was outvoted. A second wrong rebuild then barred the two sound copies, so that was dropped.

Control's records and checkpoint gain a last field, of three bytes or so for each shard, which earlier releases skip. A mismatch with a list copy now stays for as long as no list node can hold that copy.

## Test

`MismatchTest`, of which 11 of 13 cases fail on 199fe28. `faults/verification/mismatch_is_cleared_without_the_copy_that_differed.py` passes.
