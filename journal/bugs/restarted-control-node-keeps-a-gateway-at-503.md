# A restarted control node kept a gateway at 503

## Found by

An independent test of [the fix for tokens removed by hand](token-removed-by-hand-returns.md), by a model.

## How it showed

One control node had a stray file that lacked a token, and the other data center was down. Another control node restarted, and then a gateway, which gave 503 to every token until the other side returned. The stray node had to answer first.
The simulation showed the same with one control node down and none restarted.

## Cause

A token with one vote against it was settled only by three reports. A control node hears only its two peers, so it stayed uninformed, and gateways ignored its word. And a doubt about one token kept all of them out.

## Fix

A second report settles the doubt. Waiting for a third promised nothing, since the second node's word would have been enough had it come first.
Until then only the doubted token gets 503.

Counting a control node's own file as the third report was the first idea. It does not help a gateway that can reach only two.

## A vote that spreads

A control node whose file lacks a token takes over a peer's vote against it, even if it never had the token. That stays, for two reasons. A node on an empty disk cannot tell that from a token that it had dropped, and would revive it.
And two control nodes then do follow a file without the token, which is the documented rule. A token that `tokens add` is still spreading is safe, because the vote of an older generation does not count.

## Test

All three cases of `ReplacedMachineTest.oneVoteAgainstATokenKeepsNoGatewayFromServing` fail without the fix, as does `faults/reads/restarted_control_node_keeps_a_gateway_at_503.py`.
`oneVoteEndsNoTokenThatACommandIsStillAdding` passed before it too.
