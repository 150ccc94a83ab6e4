# Callers that failed over were taken for a surge (partly fixed)

## Found by

An independent test of the operator's tasks, by a model, of [the turns for batches](surge-shuts-out-a-steady-caller.md). No release refuses these batches.

## How it showed, and the causes

| script in `faults` | what happened | cause |
| --- | --- | --- |
| `failed_over_batcher_falls_behind` | a `Batcher` with 3,000 posts a second saved 1,330 at the survivor | its first request there was a bulk write, and only live batches got the other side's rate |
| `failover_through_one_gateway_gets_429` | 4,000 posts a second got 429 after 25 s | each gateway expected only its even part |
| `slow_node_abroad_refuses_batches_here`, `full_log_disks_abroad_refuse_batches_here` | callers left an unfit side, and got 429 at the healthy one for as long as that lasted | [the cutback](live-batches-fail-reads-abroad.md) allowed nothing for a failover, and had no end |

## Fix

- A gateway expects four times its even part of the other side's rate, and all of it at most. That rate is the last 5 seconds' if those were busier than the minute.
- With the link up, batches also get what the other side no longer takes of its usual rate. After a minute of full cutback, nothing is refused.
- A `Batcher`'s bulk writes get the other side's rate too. An import's do not, or it would outlast the catch-up. The header `Feedshift-Chains` tells them apart.

## Cost

A surge may use an allowance that no failover needs, which makes the catch-up longer where the other side was busy. So may an import through a `Batcher`.

## Still open

A batching client that does not send the header still gets an import's pace after a failover. Callers that come from [a gateway of the same side](gateway-takes-its-sides-callers-for-a-surge.md) were fixed later.

## Test

Those scripts, `LiveBatchesTest.oneGatewayTakesOverAllOfASideThatIsAwayOrUnfit`, and the two cases after it.
