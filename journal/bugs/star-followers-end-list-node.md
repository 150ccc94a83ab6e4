# One user's followers were held whole on the heap

## Found by

An independent test of the stores, by a model.

## How it showed

With 1.2 million followers of one user in one shard, the list node ended with `OutOfMemoryError` at every start.

## Cause

`FanOut` took all of a followee's pairs into one batch, and listed all followers before it decided on a shared row.

## Fix

A batch holds up to 16,384 pairs, and is refilled in the middle of a followee. Followers are listed only until they pass the limit for a shared row. The rows that are written are the same.

## Test

`LopsidedDataTest.oneUsersFollowersAreJoinedAsTheyAreRead` fails on 0.4.0. `DerivationTest` checks the pieces against the model, since its smallest workspaces take one pair at a time. `faults/stores/star_followers_end_list_node.py` passes.
