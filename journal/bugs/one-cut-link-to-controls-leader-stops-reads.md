# One cut link to control's leader stopped all reads

## Found by

An independent test of faults known from similar systems, by a model.

## How it showed

Only the list node's link to control's leader was cut, and every read got 503 for as long as that lasted.

## Cause

A store gets cuts only from the leader, and both followers sent it back there.

## Fix

A follower forwards the calls of a node that keeps coming back after it was told who leads. That covers stores' reports, gateways' status, the data center's state and the log's word of a loss. After a minute the caller is sent to the leader again. A hand-over would not do, since each member may be out of some store's reach.

Cost: one new call. While the link stays cut, that node loses a second or two each minute.

## Test

`UnfitLeaderTest.aNodeThatCannotReachControlsLeaderGoesThroughAFollower`, which fails without the fix. `faults/links/one_cut_link_to_controls_leader_stops_reads.py` passes.
