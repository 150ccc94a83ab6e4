# A survivor gave way in a cluster that had once had a lone refill

## Found by

An independent test of the unreleased fixes for 0.9.2, by a model.

## How it showed

A cluster had come back by `refill --alone` and a refill of the other side. In a later partition, one side abandoned the other, which got `refill --alone`. When they met, the survivor stopped if it had the lower lineage.

## Cause

`Precedence` guessed a lone refill from a list of refills that keeps no position. The ordinary refill after a lone one keeps none either, so every later abandonment counted as lone.

## Fix

A lone refill records itself in bit 32 of the origin's version, and the next change of peer clears the bit. The version still only rises, so earlier releases read it.

A new field would have changed the stored origin, which the eras follow. An extra count in `kept` would have made earlier releases read past the end of an array.

A lone refill that 0.9.1 made has no mark, and ranks by its count of refills as it did then. If a control leader of 0.9.1 accepts the refill that follows a marked one, the mark stays until a newer leader changes the peer.

## Test

`SurvivorTest.anEarlierLoneRefillCostsASurvivorNothing`, and `faults/refill/once_lone_survivor_gives_way_to_the_side_that_it_abandoned.py`.
