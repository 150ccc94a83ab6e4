# A refilled side that abandoned the other made every chain of refreshes reload

## Found by

A sweep of the simulation's overlapping procedures, in about one seed of eight.

## How it showed

A side abandoned the other within 150 s of its own refill or join, or by `refill --alone`. The other was back seconds later. Each chain that the survivor had served then got 410,
which the documents allow only after five minutes alone. No answer was wrong.

## Cause

The five minutes were measured as all time behind, and a refilled side counts as having been behind for ever.

## Fix

Only the time behind that the abandonment itself has added counts. It costs nothing. Such a side's five minutes still end after 150 s, since it knows no earlier time at which it was complete.

## Test

`RefilledSurvivorTest`.
