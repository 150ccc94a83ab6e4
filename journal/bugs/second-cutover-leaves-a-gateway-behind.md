# A second move cut over although a gateway could not read from its target

## Found by

A model, when it held [the stated limit](../limits-of-0.9.2.md) K46 against the specification.

## How it showed

A gateway whose cluster file lacks the new row store cannot read from it, and the cutover went ahead all the same. The docs left the check to the operator.

## Cause

Control did not know which file a gateway has.

## Fix

A gateway's report names the last row store in its file. The cutover waits for each gateway that lacks the target and has reported in the last 10 s, and the shards' `detail` names it.
A target that takes over from a lost source does not wait, since all reads fail meanwhile. Gateways up to 0.9.2 do not report their file, and one that is started with an old file after the cutover still cannot read.

The other part of K46 is left. A mismatch of the sums names no shard, so any shard may be the wrong one, and the specification then asks for 503. To name one, a digest would need a sum for each shard of the other store, which is a new form of digest.

## Test

`SecondMoveTest.theCutoverWaitsForAGatewayWithoutTheNewFile`.
