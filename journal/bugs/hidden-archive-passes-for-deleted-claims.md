The claims on the archive that this entry describes are gone. [A key in memory](../archive-owner-key.md) has replaced them.

# An archive that hid its objects gave a copy the claims

## Found by

A review of the fixes for 0.9.3, by a model. It has been shown only in the simulation.

## How it showed

A node of a copy started while its archive showed no objects. Once they showed again, it overwrote the original's.

## Cause

A folder that has held a claim takes missing claims for the operator's deletion, and makes a new one.
In a store that only fails to read, that replaced the original's claim. In the empty folder under a mount, it raised the copy's stamp above the original's, so the real claim passed for its own.

## Fix

- Such a node first reads its own probe back, and then looks for the claims again.
- Its disk keeps a stamp for each archive's identity, so one that was used under a mount proves nothing in the mounted folder.
- It compares that identity before it writes a claim, and before it overwrites an object.

An original that starts without its mount keeps its claims. Demanding an older object as proof was dropped, since a cluster whose archive is really empty could then never erase.

## What it costs

`archive-claim/stamp` has one more field. After a mount has changed the folder's inode, overwrites fail until the next renewal, for up to 10 seconds.

## What is left

These come from reading. A node that has never held a claim cannot tell a bucket that hides its objects from a new one. That is so in a copy of a release before 0.9.2, and for a node that is added to a copy.
For a folder, [a later fix](claim-on-a-mount-point-carries-over.md) covers those nodes.
A mount in the instant between the comparison and the write passes too.

## Test

`HiddenArchiveTest`, whose three cases of a copy fail without the fix.
