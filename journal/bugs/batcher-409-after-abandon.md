# After `abandon`, a batcher's user got 409 after every write

## Found by

An independent test of whole data centers, by a model.

## How it showed

A user's write was stranded in a side that was then abandoned. The user got the 409, but so did every later token of that batcher.

## Cause

A gateway called a chain lost only for a refill or an era. An abandonment was judged only in reads, so the chain stayed open, and the batcher joined it to every token.

## Fix

A chain that waits for an abandoned side is lost. The change is in the gateway, so it serves both clients. It costs nothing.

## Test

`JoinedSessionsTest` and `faults/clients/batchers_user_gets_409_after_every_write_once_a_side_is_abandoned.py`.
