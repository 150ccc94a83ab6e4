# A batcher hid a lost write after a minute

## Found by

A model that read the client's guide, which described it as a limit.

## How it showed

A user's post went through a `Batcher` and was lost with a data center. If the user then wrote twice, over a minute apart, before reading, the read got 200 without the post.

## Cause

Only a read ends a loss, and another process may make that read unseen. So that such a user would not get 409 for ever, the batcher gave up after a minute. That traded a wrong answer for comfort.
Two more rules hid a loss in the same way:

- The batcher kept four lost chains, and dropped the oldest with all its actors.
- A refusal counted for every chain in the refused token, also for one that was lost only later.

## Fix

No time ends a loss. Every bound now errs towards a needless 409, as the [guide](../../docs/client.md#when-a-batchers-events-are-lost) lists.

- A fifth lost chain folds the oldest into the next. Their tokens cannot be merged, but a lost chain's last token is sure to be refused, and a 409 tells the app to send all recent writes again.
- Forgotten actors had no way to end a loss but the minute. They now have a bounded table of their own, so that new users cannot push out those who really lost something.
- A refusal ends a loss only if the chain was known to be lost when the token was given, or if no other chain in the token can have caused it.
- `Feedshift.noteLossHeard` lets an app pass on a 409 that another process got.

| design not built | why not |
| --- | --- |
| the gateway remembers who has heard | gateways keep nothing about sessions, and the next read may go to the other data center |
| `add` takes the user's own token, which would show that they have heard | each write without a read would join one more part to the token, and a gateway takes 16 |
| a token that is different for each actor, so that a read needs no viewer | the client does not know the token's format, and gateways of 0.6.1 refuse any addition |
| take a resent event for a sign that the user has heard | a plain retry looks the same |

## Cost

An app whose reads run in another process, or name no viewer, must call `noteLossHeard`. Otherwise a user who lost an event gets a 409 after each write through that batcher, where before that ended after a minute.

A user who has heard owes that chain nothing more. If a later restore goes further back, only the writes that they sent again report it.

## Test

`BatcherTokensTest.aLossOutlastsAnyNumberOfLaterOnes` and `aRefusalForOneLossDoesNotEndALaterOne` fail on 8ff1d4cd. `LostWritesTest` holds 500 random histories against a model, and passes each bound.
The client no longer reads a clock here, so the minute itself is left to `faults/clients/batcher_hides_a_loss_after_a_minute.py`.
