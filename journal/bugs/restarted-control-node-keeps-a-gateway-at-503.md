# A restarted control node keeps a gateway at 503 (open)

## Found by

An independent test of [the fix for tokens removed by hand](token-removed-by-hand-returns.md), by a model.

## How it showed

One control node had a stray file that lacked a token, and the other data center was down. Another control node restarted, and then a gateway, which gave 503 until the other side returned. The stray node must answer first.

## Cause

By the code, `DroppedTokens.settles` wants three reports for a token with one vote. A control node hears only its two peers, so it stays uninformed, and gateways ignore its word.

## Fix

None was built. The untried one is for a control node to count its own file as the third report.

## Test

`faults/restarted_control_node_keeps_a_gateway_at_503.py` fails.
