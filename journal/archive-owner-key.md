# The archive is owned by a key that no disk holds

Current.

## The problem

Erasure overwrites archived objects under their own keys. A copy of a cluster has the same keys as its original, so a drill that deletes and purges destroys the original's posts.
Releases 0.9.2 and 0.9.3 guessed who the owner was from inode numbers, stamps on disks, witnesses and the times of old probes. That took 696 lines in `ClaimKeeper`, `EarlierOwner`, `Claim` and `Run`, last in d4d8c244.
Each fix brought a new case, and two stayed open. A drill on images of a stopped cluster erased the original's posts, and a lone side that visited old disks lost its claims.

## No system can decide this alone

Take two runs. In the first, all nodes stop, start again, and take the delete of an archived post. The promise of erasure says that they must overwrite it.
In the second, all nodes stop, and images of their disks start under the same names and take the same delete. Later the original starts, and needs the post, so they must not overwrite it.
Up to the overwrite, the nodes have the same disks, the same archive and the same messages in both runs. So they do the same in both, and are wrong in one, unless something from outside tells them which run it is.

The proof assumes that erasing a text destroys the archive's only readable form of it. Texts encrypted under keys on the local disks would escape it, since erasure would then destroy only the copy's keys.

## The options

| option | result |
| --- | --- |
| More evidence from disks and machines | The proof covers it, since an image can be exact |
| Encrypt each text under a key on the local disks | It rewrites every archive, and makes those keys data that the archive cannot restore |
| Overwrite after any restart | The original loses posts for good |
| Overwrite nothing after a restart of everything, until an operator says so | Texts stay longer, and that can be mended. Chosen |

## The design

`feedshift archive claim` has one log node draw a key, and write it to the object `owners/DC`. The log nodes of both data centers pass both sides' keys to each other, in memory only.
A node overwrites only if it has just read its own key in that object. So the command is needed only when no process that knew the key is left. A node without the key reads and uploads as before, under keys that follow from the content, so no disk fills.

A new cluster claims by itself, with a create that leaves an existing object alone. It does so only when all three replicas of the first partition have started with `--new-cluster` and no log. One such disk is not enough, since the runbook also uses that flag for a group that has lost two disks.

A snapshot of running machines with their memory has the key. So does a copy that reaches a running node of the original. The docs state both limits.

## A copy that runs with the original's memory

The proof above extends to it. In one run, all nodes are paused for a minute, go on, and take the delete of an archived post. They must erase it unaided, since a pause may cost only time.
In the other, a snapshot with memory is taken at the start of that pause. The original stays paused, and the copy goes on and takes the same delete. The copy has the same memory, disks, archive, clocks and messages as the first run, so it overwrites the original's post.
`LimitsOfErasureTest.aCopyWithItsMemoryDoesAllThatAPausedOriginalMust` plays both in the simulation, in which one seed gives an exact copy. Their traces are equal, and the original is left with no file that has the text.

So no rule closes it, unless every pause is to need `archive claim`. A copy whose nodes reach a running log node of the original has the original's addresses and secret, and to that node it is a peer that has restarted.

The proof needs an original that has stood still since the snapshot. If it runs on, it could leave signs in the archive. I weighed two such designs for 0.13.0, and built neither.

| design | against |
| --- | --- |
| The owner draws a new key every few seconds | Several nodes would write one object, and the archive has no conditional overwrite. A late write could undo an operator's claim, or leave the cluster without its key |
| Each node counts up in an object of its own, and one that finds its count ahead of its memory gives up the key | It would narrow the case to young snapshots and halted originals. But a copy's node can pass the key on before it has looked, and whichever side looks second loses, which may be the original |

## What the first prototype got wrong

A second reader, a model, found the first three. The last came from reading the paths that now run without a claim.

- **It ordered keys by a count.** After the object was lost, a claim through a node that had just started drew the first generation again, and its peers' older key won. A generation is now at least the time in milliseconds, ties go by the random part, and the node refuses the claim if a peer still answers with a newer key.
- **It checked the object every ten seconds.** A former owner could overwrite in between. Each overwrite now reads the object, which costs one read of 24 bytes for each segment. That also replaced the check of inode numbers for a changed mount. An upload that has begun still ends.
- **It left the old claims as they were.** Images taken as each node stopped for the upgrade would have owned the archive for ever, on 0.9.3. A claim now voids them.
- **A visitor's upload was trusted too much.** It had no condition, so a late one could undo a purge. And an emptied replica adopted any object with the right headers, even one in which a drill had erased. It now adopts an object under another key only if the bytes equal a peer's.

## The upgrade from 0.9.3

No format of the log changes, so nothing waits for the cluster version. A node of 0.9.3 refuses the new calls, and goes on by its own claim. An upgraded node uploads as a visitor until the operator claims the archive.
Each such upload makes the owner repeat its last purge once, so the claim should follow the upgrade soon. A claim in mid-upgrade is safe too, but voids the claims of the old nodes, which then may erase nothing until their turn.

The upgrade does not claim by itself, although the old claims are there to read. A rehearsal of the upgrade on images would find the same claims.

## Tests

`OwnerKeysTest` has the cases in which a cluster must keep its key unaided, and `CopiedClusterTest` and `LostClaimsTest` those in which it must wait. In random stories, the simulated operator claims when a purge asks, but never while the process that drew the last key still runs.
The scripts in faults/archive run drills on real processes, and `drill_on_the_earlier_release_erases_the_upgraded_originals_posts` runs the upgrade.
