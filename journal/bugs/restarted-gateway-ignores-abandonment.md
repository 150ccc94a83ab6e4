# A gateway of an abandoned side acknowledged writes again after a restart

## Found by

An independent test of the unreleased fixes for 0.9.2, by a model.

## How it showed

The west was abandoned, its control had no leader, and it could not reach the east's control. Its gateway stopped on the east's notices. After a restart, it acknowledged writes that the east did not show.

## Cause

`PeerWatch` dropped every notice until its own control had given it a state. Writes need no state.

## Fix

A gateway with no state believes a notice, and answers 503 until its own control answers. It still takes writes in the seconds before the first notice, and a refill keeps those.

This costs availability: such a gateway also believes a side that would lose to its own, as when each has abandoned the other. No format changes.

## Test

`LeftBehindTest.aGatewayThatRestartsBesideALeaderlessControlHeedsTheNotices`, and `faults/refill/restarted_gateway_of_an_abandoned_side_acknowledges_again.py`.
