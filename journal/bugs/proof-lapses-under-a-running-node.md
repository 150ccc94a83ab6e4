# The restart proof lapsed under a node that was running

## Found by

An independent test of the lapsing receipts, by a model, before their release.

## How it showed

Beside a dead machine, a node was back 5 s after a crash, but its disk was full for 65 s, or its live peer was paused. The data center then waited for an operator.

## Cause

The minute ran from the last request for a receipt, and only a replica that has rejoined makes those.

## Fix

A process renews its proof every second, in Raft or not. The peer no longer counts a minute of its own. It only checks that the node's clock has kept up with its own.

## Cost

One more number in the proof and in each survey.

## Test

`RestartProofTest.aReceiptLastsWhileItsProcessRunsAndCannotRejoin`.
