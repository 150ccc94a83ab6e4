# A batcher's token lacked the user's write in the other data center

## Found by

An independent test of the fixes to sessions, by a model.

## How it showed

In a partition, a user's first post went through a `Batcher` to the fallback, and their second to the near side. A read with the second token got 200 without the first.

## Cause

Release 0.5.0 gave [each batch a new session](batcher-tokens-stay-spoiled.md). In 0.4.0 that read got 503, and so did every other user's for as long as the partition lasted.

## Fix

A batcher keeps a chain of tokens for each data center, and each actor's last token in each. The gateway says which chain a write continues, so it does not matter how URLs map to sides.
An actor's token joins the new one with their own last one of the other chain, and gateways read such joined tokens. A chain with a loss is ended, and only its own actors are told.

Each token of a chain includes the ones before it. That bounds the memory: past 100,000 actors, the last token that was dropped stands for all the forgotten ones.

| design not built | why not |
| --- | --- |
| send the event again under the actor's last token | one more request for each such actor and batch, which may reach either side |
| report a loss in one token only | a user who wrote twice before reading would never be told |

It costs up to about 25 MB of the app's heap for each chain. Gateways of 0.5.0 refuse a joined token, so the cluster is upgraded before the client.

At first an answer without `Feedshift-Chains` counted as having continued the first chain. A review by a model saw that a proxy which drops the header would bring the bug back unseen. Such an answer now fails the batch's futures, and names the header.

## Test

The client's `BatcherTokensTest` and the gateway's `JoinedSessionsTest` fail on 7803ca8. `faults/clients/batcher_token_forgets_the_users_earlier_write.py` and `faults/clients/batcher_tokens_stay_spoiled.py` pass.
