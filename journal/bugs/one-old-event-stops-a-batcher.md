# One old event stopped a batcher while the archive was down

## Found by

An independent test of the clients, by a model.

## How it showed

After one user's old like, no event of the batcher got an outcome for 60 s. The five fresh events in its request then failed.

## Cause

The gateway refuses a whole request with 503 if one of its events needs the archive. The batcher repeated its one request for all of `retryFor`.

## Fix

After that refusal, both batchers set aside the actors of the older half of the request's span of time, and go on. The log does not say which event it was, and halving by actor would take up to 14 refusals of 4 s each, where halving by time usually takes one.
A second batcher waits for the archive. What it saves is sent once more by the first, whose tokens include the actor's earlier events. The actor's later events wait, so their order is kept.

No format changed: the clients know the refusal by `(needs_archive)` in its detail. Each refusal still holds the batcher for up to 4 s for each data center, and a steady stream of old events pays that again and again.
An event that is old, but not archived, can be set aside too, and fail with those that are. So can an actor's fresh event in the same batch as their old one.

## Test

`BatcherOutageTest`, two cases in `batcher.test.js`, and the script `one_old_event_stops_a_batcher_while_the_archive_is_down`.
