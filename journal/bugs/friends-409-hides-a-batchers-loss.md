# A friend's 409 hid a batcher's loss from another user

## Found by

An independent test of the clients, by a model.

## How it showed

Users 51 and 52 followed each other in one request, so they shared a token, and both follows were lost. 51's session, with no viewer, asked whether 52 follows them, and got 409. 52 was never told.

## Cause

The clients took the user in the path of `follows`, `following` or a home feed for the reader, and kept that guess even after the app had named another in `noteLossHeard`.
In the same way, a token that only one actor had got ended that actor's loss when another viewer's read was refused with it.

## Fix

Each 409 counts for one reader, whom the app names as the viewer or in `noteLossHeard`. With no viewer, the clients presume only the owner of a home feed, or else the one actor who got that token. `noteLossHeard` withdraws all that was presumed about its token.

Presuming nothing would be simpler. But the guide promises that a user's own home feed needs no further call, and such apps would get a 409 after every shared write.
So one case was left that no client could tell from that one: a session with no viewer reads the home feed of another actor of the same request, and that actor writes before the app calls `noteLossHeard`.

## Cost

A user got one more 409 if their home feed was refused with no viewer, and the app named another reader of the same token before they wrote again.
[A mark in each token](one-users-note-gives-another-a-second-409.md) has since ended both that and the case that was left.

## Test

`BatcherTokensTest.aFriendsRefusalEndsOnlyTheFriendsLoss` and `aRefusalOfABorrowedTokenDoesNotEndItsOwnersLoss`, their twins in `batcher.test.js`, and the script `friends_409_hides_a_batchers_loss`.
`aFriendsReadOfAHomeFeedHidesNoLossBeforeItsNote` and its twin show the case that was left.
