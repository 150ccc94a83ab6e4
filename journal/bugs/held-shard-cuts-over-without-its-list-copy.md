# A held shard cut over without being compared with its list copy

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

The list node was down while held shards became `ready`. It returned, and ten seconds later `cutover` moved wrong row copies. 40 of 40 pages were wrong.

## Cause

Row copies may vouch for each other while the list copy is lost. Only a shard that had already moved looked for a list copy that was back.

## Fix

A `ready` shard is verified again as soon as a list copy that missed its verification is live. No shard cuts over beside a live list copy that it has not just matched.
`finish` had the same gap: it freed a list copy that was still being rebuilt, and so never compared. It now waits, unless that node is dead or has no room.

## Test

`FinalChecksTest.aHeldShardIsComparedWithAListCopyThatReturns`. On 199fe28 the shard stays `ready`. `faults/move/held_shard_cuts_over_without_its_list_copy.py` passes.
