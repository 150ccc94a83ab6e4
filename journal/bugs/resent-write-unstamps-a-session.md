# A write that was resent to the other side erased its session's stamp

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

A session read in the west, posted there, and sent the post again to the east. After every disk was put back from a copy and the log had grown, it got 404 for its post, where 409 is due.

## Cause

A session has one [stamp](../../docs/formats/tokens.md) for each home. The duplicate added a position that the east held to some that the west had stamped, and such a mix had no stamp. Joined tokens were mixed in the same way.

## Fix

Positions with the other side's stamp stay apart, as a joined session, until a read stamps them all anew. The format is the same, and such a token is twice as long until then.

At first a read that got 503 also joined them, and left them without a stamp. It now gives back the token that it came with.
A token joins at most 16 sessions, and a further one would lose its stamp. Resent writes do not get there, since parts with the same side's stamps become one again.

## Test

`ResentWriteTest` fails without it, and its `aRefusedReadLeavesItsStamps` without the second fix. `faults/sessions/resent_write_unstamps_a_session.py` shows it on real processes.
