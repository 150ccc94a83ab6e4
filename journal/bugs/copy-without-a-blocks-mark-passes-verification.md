# A copy that lacked a block's mark passed verification

## Found by

An independent test by a model, with a link that changes one bit on its way to one row node.

## How it showed

The cutover and a later `migrate verify` passed. A fifth of the blocker's pages then had the blocked user's posts.

## Cause

Every shard has the whole filter of blocks and the count of takedowns, so their sums depend on the number of shards. For the sake of a second move, both were left out of every digest.

## Fix

`Tables` lists each table with the way in which it is compared, and no way leaves one out. Those two get a sum each beside the buckets. Control compares these sums between copies of one shard, and does not add them up.

They travel in a new last field of the report. A report without it agrees with any, so the comparison begins as soon as a shard's nodes and control's leader are upgraded.
Putting them into the buckets from a cluster version on was the other option. Nodes hear of a version at different moments, so two sound copies could have differed at one cut, and a mismatch can stop a shard's reads.

## Cost

A digest also reads the filter, which has about two bytes for each user who was ever in a block. A report with a digest is about 20 bytes longer.

## Test

`WrongTablesTest` drops a row and changes a bit in each table of a shard and of each optional view, in both stores. `ShardSumsTest` and `SecondMoveTest` cover control, and mixed releases. All three fail without the fix, as does the script `copy_without_a_blocks_mark_passes_verification`.
