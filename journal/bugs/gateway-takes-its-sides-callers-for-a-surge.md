# A standby or restarted gateway took its side's steady callers for a surge

## Found by

An independent test of the operator's tasks, by a model, found the standby. Its lead about a restarted gateway became the second script. Release 0.6.0 brought both in.

## How it showed

| script in `faults` | what happened |
| --- | --- |
| `standby_gateway_takes_a_steady_app_for_a_surge` | in a partition an app's gateway died, and the other one gave its 4,000 posts a second 429 |
| `restarted_gateway_takes_a_steady_app_for_a_surge` | an app's gateway restarts while the other side is behind. The script **passed** its one run on 0.6.0, on cores shared with a simulation, so only `LiveBatchesTest` has shown these refusals |

## Cause

Each gateway knew only the usual rate that it had seen itself.

## Fix

Gateways report their live writes to control, whose status has the sum. Each learns the others' usual rate from it, and may take what they now lack of that. A `Batcher`'s bulk writes get it too.
Under a limit they also report the side's usual rate, for a gateway that knows none.

The side's saved events would have needed no new field. But they include imports, so an import that a partition slows would have left its rate to a surge.

## Cost, and what remains

Two messages gained last fields, which an older node skips. The fix acts once a side's control and gateways are upgraded.
A surge may use what another gateway's callers have stopped sending, which leaves the other side no more work than usual.
If all of a side's gateways restart while the other side is behind, none knows a usual rate. Batches beyond 15% may then get 429, for a minute if the cutback stays full.

## Test

Those scripts, `LiveBatchesTest.aStandbyTakesOverFromAnotherGatewayOfItsSide` and the three cases after it, `WriteFlowTest.aBatcherThatComesFromAnotherGatewayKeepsItsRateAndAnImportGainsNothing`,
and `FlowControlTest.theSidesLiveWritesAreThoseOfTheGatewaysThatStillReport`.
