# The slow clocks of an abandoned side made refreshes repeat posts

## Found by

A review of the unreleased fixes for 0.9.3, by a model.

## How it showed

In the simulation, the west's control nodes were two hours slow, died and were abandoned. A refresh of a busy feed in the east then repeated posts of an hour ago.

## Cause

[The fix for fast clocks](fast-clocks-make-a-refresh-skip-posts.md) keeps each control replica's last answer, for the sake of partitions. Only a gateway's restart dropped it.

## Fix

A gateway forgets the clock of a replica that does not answer and whose side is abandoned. The survivor then has the protection of a lone side.
Any other dead replica's clock counts until it or its replacement answers. A time limit would let fast clocks skip posts in a long partition, which is worse.

## Test

`DeadClocksTest` fails without the fix.
