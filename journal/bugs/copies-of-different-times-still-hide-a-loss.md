# Copies of different times can still hide a session's loss (open)

## Found by

An independent test of [the fix for such copies](session-abroad-misses-its-loss.md#copies-of-different-times), by a model.

## How it showed

Both sides go back to copies of their disks, the west to an earlier one. A session had posted in the east after both copies, and last read in the west.

| then | the session gets | script in `faults` |
| --- | --- | --- |
| the stopped west is shut down, and a control node of the east restarts | 200 without its post, and never 409 | `control_restart_forgets_that_the_other_side_stopped` |
| the west stays down, and the operator vouches for the east | the same | `vouch_beside_a_silent_side_hides_a_sessions_loss` |
| its token is a joined one | 409, then 503 until the refill, and then 409 again | `session_is_told_twice_after_copies_of_different_times` |

## Cause

From reading the code: the east holds such a session against its own eras only while it knows that the west has stopped. `PeerEraWatch` keeps that in memory, and a silent west never says it.
In the third case, the session keeps its part with the west's stamp when it starts over.

## Fix

None has been tried. While the other side is silent, a session with its stamp on a position above what a later era kept could wait, since neither 200 nor 409 is sure.

## Test

The three scripts, which fail.
