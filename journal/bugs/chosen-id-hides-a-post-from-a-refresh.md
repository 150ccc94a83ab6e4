# A chosen id hid another post from a refresh

## Found by

A review of [the hashes of ids](chosen-ids-make-work-quadratic.md), by a model.

## How it showed

A reader was shown a post whose author had chosen its id and time. A chain of refreshes then skipped another author's post of that millisecond.

## Cause

A `top` marks an entry by its time and 32 bits of a hash, which anyone could compute.

## Fix

Each chain draws a salt for that hash, and carries it in version 4 of the cursor. The cluster's secret was the first plan, but it can change, and every `top` would then repeat its recent posts.

Earlier releases refuse such a cursor, so gateways ask each other whether they read it, and pass on what they have heard. Marks have no salt until all are known to.

It costs 12 characters in a `top` with marks. Three cases keep the public hash:

- An upgrade is not over.
- All gateways have restarted at once, and one has been out of reach since, on a side that is not abandoned. A record in control's log would end that.
- A chain began in one of those times, and has had a recent post in each `top` since.

Two posts of one millisecond still share a mark by chance, once in 4 billion such pairs.

## Test

`RefreshTest.anIdThatWasChosenToHaveAnotherPostsHashHidesNothing` and `ChosenMarksTest`.
