# One cut-off gateway sent every shard back

## Found by

An independent test with one sick node, by a model, on real processes.

## How it showed

One of three gateways lost its links to all store nodes just after the cutover. Every shard was sent back, which helped no read, and the next trial blamed the sound row nodes.

## Cause

Control added up all gateways' calls, so a third of them had failed.

## Fix

`GatewayTallies` keeps each gateway's calls apart. Up to half of the gateways are left out of the sum, if their share of slow, stalled or failed calls is five times the others'. That holds for both stores' calls, for failed reads, and for each row node's shadow reads. Control's log names such a gateway.

Two simpler rules were rejected on paper. A vote in each period needs most gateways to see harm in the same quarter of a second, which light traffic does not give. Leaving out every gateway above a fixed share would pass a row node that is slow for all, if each gateway has only a few calls to it.

## Cost

A gateway that reaches the list nodes but no row node no longer holds the cutover back, and its pages then fail. If only one gateway has traffic, control must still go by it.

## Test

`RowStoreWatchTest.aMinorityOfGatewaysIsNotGoneBy`, `ShadowReadsTest.aGatewayThatReachesNoRowNodeNeitherHoldsNorUndoesTheCutover`, and the script `one_cut_off_gateway_undoes_the_cutover`.
