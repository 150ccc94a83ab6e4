# One cut-off gateway sent every shard back

## Found by

An independent test with one sick node, by a model, on real processes.

## How it showed

One of three gateways lost its links to all store nodes just after the cutover. Every shard was sent back, which helped no read, and the next trial blamed the sound row nodes.

## Cause

Control added up all gateways' calls, so a third of them had failed.

## Fix

`GatewayTallies` keeps each gateway's calls apart. Up to half of the gateways are left out of the sum, if their share of slow, stalled or failed calls is five times the others'. That holds for both stores' calls and for failed reads, and control's log names such a gateway. Its shadow reads are left out only if the list store serves it badly too. Otherwise it holds the cutover, and the shards' `detail` names it.

The first version left out its shadow reads in any case. An independent test, by a model, closed a firewall between the row nodes and the gateway that had nine tenths of the reads. The shards cut over, and 600 of 1,321 reads failed, where 0.12.0 had held the cutover and failed none.

Two simpler rules were rejected on paper. A vote in each period needs most gateways to see harm in the same quarter of a second, which light traffic does not give. Leaving out every gateway above a fixed share would pass a row node that is slow for all, if each gateway has only a few calls to it.

## Cost

A gateway that loses only the row nodes after the cutover no longer has the shards sent back, since nothing shows whether it still reaches the list nodes. If only one gateway has traffic, control must still go by it.

## Test

`RowStoreWatchTest.aMinorityOfGatewaysIsNotGoneBy`, `ShadowReadsTest.aGatewayThatReachesNoStoreNeitherHoldsNorUndoesTheCutover` and `oneThatReachesOnlyTheListStoreHoldsItAndIsNamed`, and the scripts `one_cut_off_gateway_undoes_the_cutover` and `cutover_goes_ahead_against_the_busy_gateway`.
