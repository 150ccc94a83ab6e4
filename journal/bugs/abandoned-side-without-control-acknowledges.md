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

It costs two small calls a second from each such node or replica, during a partition only. A side that can reach no control node of the other cannot tell this from a partition, and still takes writes. A refill keeps them.

## Test

`AbandonedSideTest.itAcknowledgesNothingThoughItsControlHearsNothing` and `faults/abandoned_side_without_control_goes_on_acknowledging.py`.
