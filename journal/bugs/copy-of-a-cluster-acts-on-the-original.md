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

That left deployed nodes that start from snapshots, and a local copy whose original had been renamed. Since 0.9.2 the log nodes guard the archive themselves (`ClaimKeeper`).
They still cannot tell a drill from a restore, so they refuse the unsafe step in both: only the holder of a claim overwrites an object. Any other node uploads under keys that follow from the content, so its disk does not fill.
A node on an old or empty disk gets the claim on the word of two owners, so a replacement or a refill needs no step.

It costs each log node one small read, upload and sync every 10 seconds, a new kind of object, and call 237. After a restore of all log nodes, an operator must delete the claims before the archive is erased again. Local files are erased meanwhile.

At first, an owner abroad was a witness while its archive's setting was unchanged. An independent test, by a model, gave a copy's west its own archive at the same path, and it vouched for the east.
Claims now carry the time of the cluster's first one, and an owner with a later time is no witness (`copys_west_vouches_for_its_east_on_the_originals_archive`).

**Still open:** a copy's uploads can bring purged texts into the original's archive, which stay until its next purge or pass (`copy_puts_purged_texts_into_the_originals_archive`).
Refusing those uploads would fill the disks of a restored cluster. An untried design has a node without a claim change a marker before and after each upload. The owner adds the marker to `Eraser.coverage`, and so repeats its last purge. A long drill would then keep the original reading its whole archive.

Two other designs were dropped. New keys for erased objects would need the old ones deleted, which is the same harm. A claim that is bound to the machine's boot would be lost in every power failure.

Two copies still pass for the original. One is of a cluster that has never run 0.9.2, whose archive has no claims. The other has the same disk images and host names, while the original stays stopped. Nothing that a node can see tells that from a restart.

## Test

`LocalClusterTest.aCopyTakesNoCommandForItsOriginalAndDoesNotStartOnItsArchive`, which fails on 18468e4a.
The scripts are `commands_for_a_copied_folder_act_on_the_original` and `copy_of_a_cluster_erases_the_originals_posts`. The second took for granted that the copy starts. It now does what the refusal says, and its verdict is unchanged.

`CopiedClusterTest` has the drill, the restore and the refill. Its drill fails if every node counts as an owner. The script `copy_of_a_renamed_cluster_erases_the_originals_posts` has a copied folder whose original is stopped.
