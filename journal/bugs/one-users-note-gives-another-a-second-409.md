# One user's note gives another a second 409

This bug is open. It came with the fix for [a friend's 409 that hid a loss](friends-409-hides-a-batchers-loss.md).

## Found by

An independent test of the fixes, by a model.

## How it shows

Users 51 and 52 share a batcher's request, which is lost. 52's own home feed gets 409, with no viewer. Another read by 51 gets 409 too, and the app calls `noteLossHeard(51, token)`.
52 sends their post again, and gets a second 409. Nothing is lost or hidden. It does not happen if 52's session names a viewer, or if the app calls `noteLossHeard` for 52 too.

## Cause

A note withdraws all that was presumed about its token, since it does not say which read it reports.

## Why the clients cannot tell

Users 51, 52 and 53 share the token T. These two histories make the same calls, with the same arguments and answers, in the same order.

| call | first history | second history |
| --- | --- | --- |
| `resume(T).homeFeed(52)` gets 409 | 52 reads | 51 reads |
| `resume(T).rating(7)` gets 409 | 51 reads | 53 reads, and the note for 53 is yet to come |
| `noteLossHeard(51, T)` | reports the second read | reports the first read |
| the batcher saves an event of 52 | 52 has heard, so the token should be clean | 52 has not heard, so the token must give 409 |

The second history also arises if 51 makes both reads for one page, and the app notes that once.
Any rule that spares 52 the 409 in the first history hides their loss for good in the second, although the app has named the reader of the home feed. A needless 409 is the lesser harm, so the clients are unchanged.

## What was tried

In the TypeScript client, a note was matched to a refused read of an unknown reader if there was one, and withdrew a home feed's presumption only otherwise. That passed the test of the first history, and hid the loss in that of the second.

A real fix needs more to go on, such as a token that differs for each actor of a request. That changes the tokens that apps keep, and was not tried.
It could also close the case that the earlier fix left: 51 reads 52's home feed with no viewer, and 52 writes before the app's note, so 52 is never told.

## Test

The script `one_users_note_gives_another_a_second_409` is expected to fail. These are in `BatcherTokensTest`, and each has a twin in `batcher.test.js`.

| test | shows | result |
| --- | --- | --- |
| `aNoteLeavesWhatAnotherUserHeardFromTheirOwnHomeFeed` | the first history | expected to fail |
| `aNoteMayReportAnEarlierReadOfAFriendsHomeFeed` | the second history | passes |
| `aFriendsReadOfAHomeFeedHidesNoLossBeforeItsNote` | the case that the earlier fix left | expected to fail |
