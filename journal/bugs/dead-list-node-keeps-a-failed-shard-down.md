# A dead list node kept a failed shard down

## Found by

An independent test of the fixes for 0.9.3, by a model, which read the code. No release has the bug.

## How it showed

A verification freed a list copy, and its node died before it had reported that. The shard answered no reads until the node returned, and `start` did not let row copies take over. A test of control showed it.

## Cause

[The replay of a doubted list copy](wrong-list-copy-serves-on.md) took no other step until the node had freed the copy, since a node that was only paused would bring it back.

## Fix

After a `start`, the move goes on without the silent node, as for any lost list copy. The node stays out of the shard's holders until it has reported the copy freed, on either side of the cutover.
A `verify` that cannot pass without that node leaves the shard `failed`, so that `start` still applies.

## What is left

The same reading doubted that the replay ends while the archive is down. It waits, as every replay of archived events does, and the shard answers no reads meanwhile. It goes on without an operator, and the row copies are kept.
That was left, since the copy that was freed is in doubt, and so are the row copies.

## Test

`ServingListCopyTest.startEndsTheOutageIfItsNodeIsLostBeforeItIsFreed`, and `aReplayThatStandsStillEndsWithoutAnOperatorOnceItCan`, which passed before too.
