Partly outdated: a higher generation no longer brings the token back. See the last section.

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

An independent test of the operator's tools, by a model, broke the first version: control nodes whose disks had been replaced named no tokens, and their word counted.
A control node now records what its peers have dropped, and its word counts only once it has heard from one. Only the loss of all control disks at once forgets a dropped token.

It costs a gateway one round trip to control at each start. While no control node of either data center answers, a restarted gateway gives 503 to every call. Nodes of 0.5.0 name no tokens.

## Test

`ReplacedMachineTest.aTokenRemovedByHandStaysOutOfAGatewayWithAnOlderFile` and `aTokenRemovedByHandOutlastsControlsDisks` fail without the fix, as do `faults/token_removed_by_hand_returns*.py`. `oneControlNodesFileEndsNoTokenAtAGateway` guards the other direction.

## Later: the removal is recorded for good

A file of a higher generation could still bring the token back, and every command's edit raises the generation. So an operator who ran any command on an old copy of the file revived a stolen token without a word.
Now a token that two control nodes have dropped joins the revocations, as after `tokens remove`. To use it again, it needs a new name.

The first try failed `oneVoteEndsNoTokenThatACommandIsStillAdding`. A control node took over a peer's vote whenever its own file lacked the token too, even if that file was from before the token was added. That was harmless while a higher generation
could undo it. Now it takes a vote over only if its file is at least as new as the peer's. `aTokenRemovedByHandStaysOutOfAGatewayWithAnOlderFile` fails without the change.
