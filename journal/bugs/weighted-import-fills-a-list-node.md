# An import of popular authors' posts filled a list node that had held it

## Found by

CI, where `HoldsAgainTest.aRollbackFitsWhatTheNodeHeld` failed.

## How it showed

Four authors with 440 followers each imported 256 posts each. The list node was 58% full on 0.5.0, and now 104%, so it refused writes. Six seeds gave the same on each.

## Cause

[Weighing bulk writes](import-that-turns-dear-delays-others.md) made their slices up to nine times smaller. A store writes references only for a step that is heavy, and no step was heavy any more, so each follower got every entry.
The weights stop at 256 followers because stores write references from there on, so they undid what they counted on.

## Fix

A slice does not end inside a run of posts by a sampled author with 256 followers or more, until the run has 256 posts or costs 2 s. The import is charged for all of it. The node is 45% full.

A first try cut every author's runs at the unweighted pace. That gave 53% or 63%, by how the pace happened to rise.

## Cost, and what remains

Another bulk write on the same gateway may wait 2 s behind such a slice, in place of 0.1 s.

The same posts fill the node if they come a few at a time, also on 0.5.0. Entries are a feed's usual form, and a list node must be sized for them.

## Test

That test, unchanged, and `PopularRunsTest`.
