# A batcher's token lacks the user's write in the other data center

## Found by

An independent test of the fixes to sessions, by a model.

## How it showed

In a partition, a user's first post went through a `Batcher` to the fallback, and their second to the near side. A read with the second token got 200 without the first.

## Cause

[Each batch now has a new session](batcher-tokens-stay-spoiled.md). Before, that read got 503, and so did every other user's for as long as the partition lasted.

## Fix

None; it is open, and the old fault was worse. A batcher is never given a user's session, so its token can vouch only for the event. Two designs were worked out, and neither was built:

| design | why not |
| --- | --- |
| remember each actor's last token, and send the event again under it after a change of side | one more request for each such actor and batch. The batcher never learns that a loss was reported, so that user would get 409 after every write |
| remember a token for each actor and side, and have gateways merge a pair of tokens | a new token format, which 0.4.0 refuses, memory for every actor, and probes to learn when to forget |

`Session.save` keeps the promise across a failover.

## Test

`faults/batcher_token_forgets_the_users_earlier_write.py` shows it.
