# One user's 409 ended a batcher's report of a loss for the others

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

Forty users posted through one `Batcher`, and the posts were lost with a data center. After one of them had got the 409, 38 of the others read 200 without their post, and were never told.
And a user who got the 409 with a token from before the loss got it once more after sending the post again.

## Cause

A loss stays in an actor's tokens until a read with one of them is refused. The client knew such a read by the token's text, which all actors of one request share. It also looked only at tokens that it gave out after it had heard of the loss.

## Fix

A refusal is noted with the read's viewer. For a shared token it counts only for that viewer, and the last token counts whenever it was given.

## Cost

An app that reads with a shared token, names no viewer and reads no home feed got the 409 with each new token for a minute. [That minute has since gone](batcher-hides-a-loss-after-a-minute.md).

## Test

Two cases in `BatcherTokensTest`, and `faults/clients/one_users_409_hides_the_loss_from_others.py` and `batcher_reports_a_loss_again_after_the_resend.py`.
