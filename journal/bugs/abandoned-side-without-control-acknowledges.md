# An abandoned side without control went on acknowledging writes

## Found by

An independent test of restores, by a model.

## How it showed

The west's control nodes were killed, and the west was abandoned. With the link up, it answered 200 to writes that the east never showed.

## Cause

Only control asked the other side, and every other node kept control's last word for ever.

## Fix

When its own control has been silent, or has not heard the other side, for six seconds, each gateway and log replica asks the other side's control itself (`PeerWatch`). It stops by the same rule as control does.
That also covers a cut between the two controls alone.

It costs two small calls a second from each such node or replica, during a partition only.

In 0.9.1, a side that reached no control node of the other still took writes. Since 0.9.2, the survivor's gateways, log nodes and control leader also tell the abandoned side's nodes in turn, and each passes that to its gateways (`AbandonmentNotices`). One link between any two such nodes is enough. It takes two new calls, sent twice a second while a side is abandoned. A notice may be stale, so it does not decide between two sides that have abandoned each other.

## What cannot be fixed

A side that hears nothing at all sees exactly what it sees in a partition, in which it has promised to take writes for as long as that lasts. Any rule that stops it in one case stops it in the other, and a lease is such a rule. Its writes stay on its disks, and the refill that it needs to serve again saves them.

## Test

`AbandonedSideTest.itAcknowledgesNothingThoughItsControlHearsNothing` and `faults/refill/abandoned_side_without_control_goes_on_acknowledging.py`.
`LeftBehindTest.oneLinkBetweenAnyTwoNodesStopsAnAbandonedSide` has the single links, and a write from the time of silence that the refill brings back.
