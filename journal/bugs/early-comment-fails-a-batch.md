# In an upgrade, one comment failed a batcher's other events

## Found by

Independent tests of the clients and of the operator's tools, by models.

## How it showed

One node of a 0.11.0 cluster was not upgraded yet. A batcher got one comment among 200 users' likes, and 177 to 200 of the likes failed with a refusal.
By reading, a gateway that was not upgraded answered 400 to the comment, where the manual said 501. An app that drops invalid events would have lost it.

## Cause

The 501 named no position, so the batchers took it for a refusal of the whole request. An older gateway cannot tell a new type from a misspelt one.

## Fix

The 501 has `position`, `field` and `also`, as a 400 does. So the batchers of earlier releases are mended too.
An older gateway cannot be changed. But the clients know which types are valid, so they report its 400 for one of those as 501. The manual tells other apps of it.

## Cost

None for a write that is accepted. The positions are worked out only for a refusal.

## Test

`CommentScenariosTest` checks the positions. `RetryTest.aTypeThatAnOlderGatewayRefusesWaitsForTheUpgrade` and its twin in `batcher.test.js` check the clients. The script is `one_early_comment_fails_a_batchers_other_events`.
