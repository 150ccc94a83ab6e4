# Beside a member that took no calls, a crash stopped the data center

## Found by

An independent test of [the pledges](../pledges.md), by a model. No release had this bug.

## How it showed

A firewall dropped all connections to one log node, whose own connections worked. The data center served. A second log node was then killed and started again, and all calls got 503 until the rule was lifted. Release 0.12.0 served again after 4 to 6 s.

## Cause

The deaf member heard no leader, so it kept asking for votes. Any message from it counted as a sign of life and ended the others' pledges, although it could never answer the restarted node.

## Fix

A member that seems dead is back only once it answers a request, or restarts. A message from it now just prompts that request. The same run then served after 4 to 5 s.

## Cost

A member's return takes one more round trip. A replica that cannot call its leader stops following it, as after a cut both ways.

## Test

`RestartProofTest.aMemberThatCanCallButTakesNoCallsSeemsDead`.
