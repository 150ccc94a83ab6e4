# A copy of a local cluster acted on its original

## Found by

An independent test of the operator's tools in release 0.9.0, by a model.

## How it showed

A purge in a copied cluster erased a post of the original, which had never been deleted there. And `import`, `migrate` and `nodes restart` with the copy's `--dir` changed the running original.

## Cause

The copy's file names the original's archive, and until `local up` also its ports. Only the start of a node checked for that.

## Fix

`CopiedFolder` has the rule. Every command but `local up`, `down` and their like refuses a folder whose file names another cluster's data.
`local up` refuses a copy that has its original's archive, and gives any other copy new ports.

It is not fixed for deployed nodes that are started from snapshots beside their original, nor for a copy that 0.9.0 has already started. Such nodes cannot tell a drill from a restore.

## Test

`LocalClusterTest.aCopyTakesNoCommandForItsOriginalAndDoesNotStartOnItsArchive`, which fails on 18468e4a.
The scripts are `commands_for_a_copied_folder_act_on_the_original` and `copy_of_a_cluster_erases_the_originals_posts`. The second took for granted that the copy starts. It now does what the refusal says, and its verdict is unchanged.
