# A token that was removed by a hand edit came back

## Found by

A reading of the fence in release 0.5.0, by a model. It was a known issue of that release.

## How it showed

A token was taken out of the cluster file by hand, and every node got the new file. A gateway then started with the older file, on an empty disk or an old one, and obeyed the token again.

## Cause

Only `tokens remove` made a revocation, which nodes pass on. A token that a file merely lacked was recorded on each node's own disk, since one stray file must not end a token everywhere.
And a gateway waited for control's word only if its disk was empty, although an old disk knows as little.

## Fix

A control node's answer to `greet` names the tokens that its files have dropped. A gateway refuses a token that two control nodes name, unless its own file has a higher generation. Every gateway that starts waits for that word.

It costs a gateway one round trip to control at each start. While no control node of either data center answers, a restarted gateway gives 503 to every call. Nodes of 0.5.0 name no tokens.

## Test

`ReplacedMachineTest.aTokenRemovedByHandStaysOutOfAGatewayWithAnOlderFile` and `faults/token_removed_by_hand_returns.py`. `oneControlNodesFileEndsNoTokenAtAGateway` guards the other direction.
