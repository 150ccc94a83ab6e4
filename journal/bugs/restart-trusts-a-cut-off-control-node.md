# A control node that was cut off said that it was ready

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A firewall dropped what the peers sent to one control node. It stayed ready and current, no alert fired, and `nodes restart` stopped a second member.

## Cause

Readiness and `feedshift_raft_current` said only that the replica had once rejoined.

## Fix

Both now need a leader that the replica hears, and that hears it. For the second half, each append says how long the leader has had no answer from that follower. The log's replicas follow the same rule.

Cost: a control node is not ready during an election. One field in a message.

## Test

`SlowMembersTest.aFollowerThatIsCutOffOneWayIsNotInTouch`, and `UnfitLeaderTest.aControlNodeThatItsPeersCannotReachIsNotReady`, which fails without the fix. `faults/operations/restart_trusts_a_cut_off_control_node.py` passes.
