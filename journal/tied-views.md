# A tie in a view bars only that view

Current.

## The problem

A node reports one digest for a shard's main copy and its views. If the copies tied in a view that serves, control barred them whole, so pages failed until the log had decided. `MismatchTest` had that as a test that was expected to fail.

## Options

| option | what it costs |
| --- | --- |
| Send the view back from `serving` to `verifying` | This was the plan, since a view that does not serve already spares other reads. But a view's state is one for the data center, so one shard's tie would end its reads on all shards. They would get 501, which clients take for a refusal and do not send again, and gateways that had not yet heard would still ask |
| Record trust for each view of each copy | A new field in every shard's record, for a rare case |
| **Bar the view in the shard's plan** | Taken. Only that view's reads of that shard fail, and they get 503 |

## How it works

A report has a hash of the main tables and of each view. If a verdict has no majority and the main tables agree, the row copies that served stay verified, and the plan bars the views that differ on all holders. The replays that settle the tie are the usual ones.

The record shows that row copies are in dispute, but not in which view. The leader remembers that, and a new leader bars all views of the shard until the tie ends. A leader or store node of 0.9.3 would ignore the bar, so before the cluster version is 0.10.0 a tie bars whole copies as before.

## What is left

Before a cutover, a list copy that differs from every row copy in a view that serves is replayed whole, and its shard answers no reads meanwhile. That is no tie, and control frees copies only whole.

## Tests

`MismatchTest`, and `tie_in_a_view_stops_a_shards_other_reads` on real processes.
