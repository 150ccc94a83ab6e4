The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

# One node of a copy overruled those that had found it to be a copy

## Found by

An independent test of the unreleased fixes for 0.9.3, by a model.

## How it showed

An upgrade from 0.9.0 was rehearsed on copied folders, on the original's archive. One folder had been copied earlier than the others. Two nodes stored their refusals, but the third claimed the archive after 75 seconds, and they followed it. The copy's purge destroyed all 10 of the original's posts.

## Cause

It was a hole in [the fix for such copies](copy-of-a-cluster-acts-on-the-original.md). Each node judged only its own probe, so a data center owned the archive if any one node noticed nothing.

## Fix

No node makes a first claim while a log node of its data center has a refusal. It also watches the probes of peers that do not answer, and starts its 75 seconds again when one changes. And it makes no claim while it is alone, since its peers may only be slow to start.

At first, a drill's refusals also held its original back when that was upgraded later. The script `upgraded_copy_erases_the_originals_posts` showed it. So a refusal no longer counts if the node of that name says that it has found no sign of being a copy (`thatRefusalDoesNotHoldTheOriginalBack`).

A node with a new name or an empty disk is no sign of a copy. It stores another kind of object, which holds back no peer, so a replacement during an upgrade needs no step.

If an operator copies one log node's folder to a new disk during the upgrade from 0.9.1 or earlier, its data center now needs its claims deleted. The purge and a metric say so.

A stopped original can still be mistaken for its copy, if the folders of all log nodes that run in the copy were made before the original's last probes.

## Test

`CopiedClusterTest.oneNodeThatFindsItselfACopyKeepsItsPeersFromClaiming` and `aCopyClaimsNothingWhileANodeThatItLacksRunsInTheOriginal` fail without the fix. The script is `one_node_of_a_copy_overrules_the_refused_ones`.
