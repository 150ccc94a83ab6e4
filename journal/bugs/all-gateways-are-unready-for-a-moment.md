# All gateways were unready for a moment

## Found by

`second_data_center_joins`, which failed [in CI on a busy host](../runs/ci-of-0.12.0.md). Each of its four writers once found no ready gateway.

## Cause

A gateway failed `/readyz` as soon as one status of control showed a shard without a live copy. All gateways get the same status, so they failed together, until their next poll 200 ms later. Two harmless things give such a status:

- Control has a new leader, which has heard from no store yet. A rolling restart always brings that, and a busy host makes it last longer.
- All copies of a shard trail by half a second, or have not reported for 600 ms.

Reads only wait a little in both cases. The failed runs' logs were not kept. But in those of runs that passed, on 0.11.0 as on 0.12.0, nodes turn unready for a quarter of a second just as control's leader changes, and the order for a refill and its end start a new leadership too. Those lines give no reason, so it is the simulation that ties them to this rule. The script's failure itself [did not recur](../runs/starved-scripts-of-0.12.0.md).
We first suspected 0.12.0's shorter rehearsal after an outage, and found no sign of it.

## Fix

A shard counts against readiness once no status has shown a live copy of it for 3 s, which is also how old a status may be. A gateway that has just started still waits until it has seen every shard live.
So `/readyz` tells of a lost shard up to 3 s later. A balancer loses nothing by that within a data center, since no other gateway could serve the shard either. The reasons in a read's 503 still follow the latest status.

Control could instead hold its status back until it has heard from the stores. That would leave the second cause, and delay the status for seconds whenever a store is dead.

## A second way, while the other side is away

We found this one by reading the other conditions of readiness. A gateway does not wait for the other side's events while that side is silent, and after a stall of its own it [counts the silence anew](../fresh-abroad.md).
So after a stall of 1.5 s or more, the gateways of a side that had long been cut off failed reads and `/readyz` until they had counted another 1.5 s. A joining data center is silent in the same way until its refill.

A silence that was long already now lasts until a sample is answered, or the gateway has stood still for 3 s. Answers carry `Feedshift-Behind` meanwhile, as before the stall. A stall still cannot begin a partition.
Where samples pass and only the pulls fail, the pullers still count anew after their own stalls.

## Test

`SteadyReadinessTest` restarts control's nodes in turn, pauses the stores for a second, and pauses a whole side in a partition. Each case fails without its fix. A fourth shows that a lasting loss still ends readiness.
