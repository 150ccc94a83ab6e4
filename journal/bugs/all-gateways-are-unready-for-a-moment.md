# All gateways were unready for a moment

## Found by

`second_data_center_joins`, which failed [in CI on a busy host](../runs/ci-of-0.12.0.md). Each of its four writers once found no ready gateway.

## Cause

A gateway failed `/readyz` as soon as one status of control showed a shard without a live copy. All gateways get the same status, so they failed together, until their next poll 200 ms later. Two harmless things give such a status:

- Control has a new leader, which has heard from no store yet. A rolling restart always brings that, and a busy host makes it last longer.
- All copies of a shard trail by half a second, or have not reported for 600 ms.

Reads only wait a little in both cases. The rule is older than 0.12.0. We first suspected that release's shorter rehearsal after an outage, which had no part in it.

## Fix

A shard counts against readiness once no status has shown a live copy of it for 3 s, which is also how old a status may be. A gateway that has just started still waits until it has seen every shard live.
So `/readyz` tells of a lost shard up to 3 s later. A balancer loses nothing by that within a data center, since no other gateway could serve the shard either. The reasons in a read's 503 still follow the latest status.

Control could instead hold its status back until it has heard from the stores. That would leave the second cause, and delay the status for seconds whenever a store is dead.

## Test

`SteadyReadinessTest` restarts control's nodes in turn, and pauses the stores for a second. Both cases fail without the fix. A third shows that a lasting loss still ends readiness.
