The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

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

Release 0.9.3 closes three more ways, each by looking for what has changed in the archive since the copy was made.

- **A copy's uploads brought purged texts into the original's archive.** Refusing them would fill the disks of a restored cluster. So a node without a claim changes a mark before and after each upload, and the owners repeat their last purge when a mark is new. A long drill that takes writes thus keeps the original reading its archive.
- **A copy whose west had an image of its archive vouched for its east,** even against a running original. Each holder now notes in the archive how far the other side had come (`Run`), and a side that does not know that part of its own past is no witness. Having the witnesses remember the holder's stamp was dropped: a side that runs on in a partition, and is then refilled, would have needed an operator.
- **A copy of a cluster that had never run 0.9.2 found no claims, and made them,** as in the rehearsal of an upgrade. The earlier release's probe now stands for its claim (`EarlierOwner`). A node is a copy if that probe is written again while it runs, or was last written before its data folder was made.

That costs each log node one more small upload every 10 seconds, and a small read for each log node of its side. The first purge after an upgrade from 0.9.1 or earlier takes 75 seconds longer.

Two other designs were dropped. New keys for erased objects would need the old ones deleted, which is the same harm. A claim that is bound to the machine's boot would be lost in every power failure.

**Still open, and no fix is possible while erasure overwrites:** a copy with the same disk images and host names, while the original has not run since. Every node then sees exactly what it sees in a restart, after which a purge must empty the archive. The original's return is exactly a restore of both sides.
Only an encrypted archive with its keys on the nodes' disks would end that, and it could never free an object. The same holds for one side: if only the original's east has run since, and the copy's west has an image of its archive, the copy is a restored east.
A stopped original of a release before 0.9.2 has left no stamp and no host, so any image of its disks passes for it. So do folders that were all made before its last probes.

## Test

`LocalClusterTest.aCopyTakesNoCommandForItsOriginalAndDoesNotStartOnItsArchive`, which fails on 18468e4a.
The scripts are `commands_for_a_copied_folder_act_on_the_original` and `copy_of_a_cluster_erases_the_originals_posts`. The second took for granted that the copy starts. It now does what the refusal says, and its verdict is unchanged.

`CopiedClusterTest` has the drill, the restore and the refill. Its drill fails if every node counts as an owner. The script `copy_of_a_renamed_cluster_erases_the_originals_posts` has a copied folder whose original is stopped.

For 0.9.3, `CopiedClusterTest` has a case for each of the three ways, and the open one is marked as expected to fail. The scripts are `copy_puts_purged_texts_into_the_originals_archive` and `upgraded_copy_erases_the_originals_posts`.
