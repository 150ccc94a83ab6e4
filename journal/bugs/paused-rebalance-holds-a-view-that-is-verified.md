# A paused rebalance held the view of a copy that may be read

## Found by

An independent reading of the code, by a model. A test then confirmed it. It was not run on real processes.

## How it showed

A rebalance was paused while a view was `verifying`, and the row nodes were restarted in turn. Two shards were left with no live row copy. Reads of posts were still answered in that quiet cluster.

## Cause

A view counts as barred until it serves, and a pause holds barred copies. But from `verifying` on, a copy is live only with its views.

## Fix

A pause holds no view that is part of a copy that may be read. It costs nothing.

## Test

`aRestartedRowNodeServesInAPausedRebalanceWhileAViewIsVerified` in `ChangingMachinesTest`. Its first form asked only for readiness and reads, and passed without the fix.
