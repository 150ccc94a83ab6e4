# One user's note gives another a second 409

It came with the fix for [a friend's 409 that hid a loss](friends-409-hides-a-batchers-loss.md).

## Found by

An independent test of the fixes, by a model.

## How it showed

Users 51 and 52 share a batcher's request, which is lost. 52's own home feed gets 409, with no viewer. Another read by 51 gets 409 too, and the app calls `noteLossHeard(51, token)`.
52 sends their post again, and gets a second 409. Nothing is lost or hidden. It does not happen if 52's session names a viewer, or if the app calls `noteLossHeard` for 52 too.

## Cause

A note withdrew all that was presumed about its token, since it does not say which read it reports.

## Why the clients could not tell

Users 51, 52 and 53 share the token T. These two histories make the same calls, with the same arguments and answers, in the same order.

| call | first history | second history |
| --- | --- | --- |
| `resume(T).homeFeed(52)` gets 409 | 52 reads | 51 reads |
| `resume(T).rating(7)` gets 409 | 51 reads | 53 reads, and the note for 53 is yet to come |
| `noteLossHeard(51, T)` | reports the second read | reports the first read |
| the batcher saves an event of 52 | 52 has heard, so the token should be clean | 52 has not heard, so the token must give 409 |

The second history also arises if 51 makes both reads for one page, and the app notes that once.
Any rule that spares 52 the 409 in the first history hides their loss for good in the second, although the app has named the reader of the home feed.

## What was tried

In the TypeScript client, a note was matched to a refused read of an unknown reader if there was one, and withdrew a home feed's presumption only otherwise. That passed the test of the first history, and hid the loss in that of the second.

## Fix

A batcher ends each token with [a mark](../../docs/formats/tokens.md) that names its actor, and a session keeps the mark through its calls. The two histories then differ in their first call.
A note withdraws only what was presumed about that holder's token. A home feed's owner is presumed to be its reader only if the token is their own.
That also closes the case that the earlier fix left: 51 read 52's home feed with no viewer, and 52 wrote before the app's note, so 52 was never told.

The mark is an empty session, which gateways of 0.9.0 and later accept. So an app may still send the token by plain HTTP, or through an older client.
Marking only the tokens of shared requests would not do, since all who read at one moment get the same text too.

## Cost

A batcher's token is 13 to 25 characters longer. An app that gives one actor's token to the request's other users must now name the reader of a home feed, or those users get a 409 after each write.
A token that a program without this client has renewed loses its mark, and its user may get one more 409.

## Test

The script is `one_users_note_gives_another_a_second_409`. These are in `BatcherTokensTest`, and each has a twin in `batcher.test.js`.

| test | shows |
| --- | --- |
| `aNoteLeavesWhatAnotherUserHeardFromTheirOwnHomeFeed` | the first history |
| `aNoteMayReportAnEarlierReadOfAFriendsHomeFeed` | the second history |
| `aFriendsReadOfAHomeFeedHidesNoLossBeforeItsNote` | the case that the earlier fix left |
| `usersAreToldApartAfterAReadHasGivenThemOneText` | both bugs, after the users have read |

`JoinedSessionsTest.aBatchersMarkAddsNothingAndTakesNothingAway` sends the clients' marks to a gateway.
