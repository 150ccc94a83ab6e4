# A list node could end while it was short of pages

## Found by

A run of `faults/stores/deletes_kill_list_nodes.py` on a store that was 99% full, by the model that was fixing the stores.

## How it showed

One list node ended with a stack trace during an import of deletes, in one run of five. Its log was not kept, so the cause below is from reading the code, and may not be what ended it.

## Cause

The advancer asked twice whether a copy was held back: to choose it, and to collect the copies of its step. For a stalled list copy the answer depends on the free pages, which other threads change. If it flipped, the step had no copies, and the node crashed. By the code, other copies at the same positions could instead have published the next cut without its events.

## Fix

The chosen copy is always in its step, and is not asked again.

## Test

`AdvancerTest.aCopyThatIsHeldBackJustAfterItWasChosenStillGetsItsStep` flips a pause at random, since a simulation has no races. Without the fix the node crashes with `NoSuchElementException`.
