# `deploy` leaves out the views, and a second move's plan underrates the disks

## Found by

A model's reading of the docs and the journal, which stated both as limits.

## How it showed

`deploy --views likes,graph` said that the machines hold as many entries as without views. With the benchmark's mix, they hold under half as many.

In a second move, `migrate plan` and the check before a backfill asked for less disk than the source already used. A node for content shards was underrated several times over, if the target had many feed shards.

## Cause

The source reported its bytes on disk as if they were a list store's, which are more, and spread them evenly over the target's shards. Only `deploy` knew how data divides among the kinds of shards.

## Fix

`DataSize` has that rule for both. A split source gives its own division, and an unsplit one is divided as the benchmark's data is. The views count with the higher sizes of `docs/views.md`.
These are estimates, and no large run has checked them. `deploy` assigns roles as before.

A replay's progress still counts its fetch as half, whatever time that takes. The time left is still too low while one content shard is built alone.

## Test

`SecondMovePlanTest`, and `DeployPlannerTest.givesTheRowStoreTheMachinesWithTheMostDiskForTheirCores`. Both fail on 0.9.1.
