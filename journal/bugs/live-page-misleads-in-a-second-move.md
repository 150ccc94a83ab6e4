# The live page misleads in a second move, after `abandon`, and with no list store

## Found by

An independent test of the live page of 0.9.0 in a browser, by a model.

## How it showed

| the page said | when |
| --- | --- |
| "the link may be cut" | the other side was abandoned, or a side's own gateway had given its reason, such as a wait for `vouch` |
| "Start the nodes that are down" | none was down, or those that were had been drained |
| no "One live copy" | two of a serving source's three nodes were dead |
| "a list node is down", and nothing of dead source nodes | before a second move's rollback |
| that a rollback would rebuild copies | the source was drained, or the cluster had no list store |
| "rolled back" | a second move had not started, and the first had once been rolled back |
| "list store" and "row copies" | it meant the source and the target |
| 0% where `migrate status` said 100% | a rollback was stuck |

It also offered single shards in a second move, kept picks and dialogs across a reshard and then threw errors, and left a dialog over the sign-in form.

## Cause

The page treats a second move's source as the list store, but its rules about nodes and copies still asked for the `list` role. The admin API told it neither of an abandonment nor of drained nodes.

## Fix

The status now names an `abandoned` side, and the list of nodes says which are `drained`. The page has one rule for the nodes that a rollback returns to, and its warning and its refusal both use it.
It blames the link only if the side's own gateway did not answer, which `Feedshift-Dc` tells. The gateway gives a stuck rollback's progress as 0, so the page and the command agree.

The alert rules needed no change: control computes their figures for the store that serves, and `nodes targets` leaves drained nodes out.

The audit trail still has no line for `abandon` or `reshard`. So a further target with as many shards as one that was rolled back also shows as "rolled back".

## Test

`DashboardProceduresIT` takes one cluster through all of this in a browser. It and four cases of `DashboardIT` fail on 0.9.1.
