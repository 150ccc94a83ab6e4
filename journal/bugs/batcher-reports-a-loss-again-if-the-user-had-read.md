# A batcher reported a loss twice to a user who had read since their last write

## Found by

An independent test of the clients, by a model.

## How it showed

A user posted through a batcher and read their feed, and the post was lost. They got 409, the app sent the post again, and the next read got 409 too.

## Cause

A refusal counted only with the exact text that the batcher had handed out, and every call replaces that text.

## Fix

Both clients trace a session's token back to the one that it began with. A refusal counts for that one too, if its reader is known.

Counting any 409 of the user's would need no trace. But a 409 on a second device, or a late `noteLossHeard` for an earlier loss, would then hide a loss.
For the same reason, a token that another process has renewed still costs one more 409: the client cannot tell which writes it included.

## Cost

A client with a batcher keeps the tokens of its last 100,000 calls and readers. Past that bound, or after a read with no known reader whose token others got too, a user may get one more 409.

## Test

`BatcherTokensTest.aRefusalCountsAfterOtherCallsHaveRenewedTheToken`, its twin in `batcher.test.js`, and the script `batcher_reports_a_loss_again_if_the_user_had_read`. `aRefusalOfAnotherSessionOrOfAnUnknownReaderEndsNothing` guards the other direction.
