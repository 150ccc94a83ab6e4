Outdated: sessions now name [their positions' home eras](../home-eras.md), and the rules below are deleted.

# Copies of different times still hid a session's loss

## Found by

An independent test of [the fix for such copies](session-abroad-misses-its-loss.md#copies-of-different-times), by a model.

## How it showed

Both sides go back to copies of their disks, the west to an earlier one. A session had posted in the east after both copies, and last read in the west.

| then | the session got | script in `faults` |
| --- | --- | --- |
| the stopped west is shut down, and a control node of the east restarts | 200 without its post, and never 409 | `control_restart_forgets_that_the_other_side_stopped` |
| the west stays down, and the operator vouches for the east | the same | `vouch_beside_a_silent_side_hides_a_sessions_loss` |
| its token is a joined one | 409, then 503 until the refill, and then 409 again | `session_is_told_twice_after_copies_of_different_times` |

## Cause

The east held such a session against its own eras only while it knew that the west had stopped. `PeerEraWatch` keeps that in memory, and a silent west never says it. Not knowing counted as safe.

In the third case, the session kept its positions in the west's log when it started over. The west had lost those too.

## Fix

Control already records the newest of its own eras in which the other side has served. It now tells the gateways. A session with the other side's stamp, on a position of this side above what a later era kept, is in doubt.
If the other side has served since, it may have seen the position's new event, and otherwise it saw the lost one. So the read waits, and gets 503, until that side is heard to serve, says that it has stopped, or is refilled.
A write sets such positions aside, as it does for every unchecked stamp.

An ordinary partition costs nothing, even with a restart and a `vouch` in it: the other side has seen no position above what was kept.

A 409 that is given while the other side is cut off now also drops what the session waits for from there. The client sends its recent writes again in any case.

| design not built | why not |
| --- | --- |
| record that the other side has stopped | it closes only the first case |
| answer 409 while in doubt | it is needless if the link is cut just after a restart, between the other side's mirroring and this side's record of that |
| drop all positions at every 409 | with the link up, a write from after the loss can keep its promise |

It costs one optional last field in control's state, and nothing on disk. A gateway or a leader of control that is still of 0.6.0 does not hold such a session.
A session with the other side's stamp may wait half a second after a restart of this side, as this side's own do. One in doubt gets 503 for as long as the other side stays silent, and a client that cannot wait must drop its header.

## Test

In `SessionErasTest`, `norDoTheyWhileTheOlderSideIsSilent` gets 200 without the first fix, and `aSessionThatUsedBothSidesIsToldOnce` gets 503 without the second.
`aRestartInAPartitionHoldsNoSessionOfTheOtherSide` guards the cost, and passed before too. The three scripts pass.
