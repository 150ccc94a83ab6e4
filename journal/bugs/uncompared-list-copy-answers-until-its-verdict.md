# After a rollback, a list copy answered until its verdict

## Found by

A model, when it mended [the rollback that never compared that copy](rollback-lets-an-uncompared-spare-serve.md).

## How it showed

One of a shard's two list copies was away during the move, and had been built wrongly. It returned after the rollback, and answered reads until its digest was done, although the other copy had been compared and could have answered them all.

## Cause

Only the record could bar a copy, and the record has one bit for all of a shard's list copies.

## Fix

Control's leader already knows from the reports which list copies may be uncompared, since it keeps the row copies for them. It now bars those in the plan, and leaves them out of the live copies that gateways are told, as long as another list copy that was compared can serve.
The bar is in the plan before the node returns. It ends with the verdict, or when the compared copy has been dead for 3 s. Each change sends the plan again, and so does a new leader. No format changes.

## What is left

A lone list copy still serves until it is compared, since a bar would turn the return of a row copy into an outage. The guarantees name that. A new leader bars nothing until every store node has reported to it or been given up.

## Test

`TwoListCopiesTest.aCopyThatReturnsBesideAComparedOneAnswersOnlyAfterItsVerdict` was an expected failure. Two more tests there cover the start and both ends of the bar.
