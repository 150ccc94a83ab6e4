Equal headers no longer suffice for adopting an object. [A later entry](../archive-owner-key.md#what-the-first-prototype-got-wrong) says why.

# A replaced log node adopted objects that it had never archived

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A restored cluster archived some segments before its claims were released, while one log node was down. That node archived them later, and then got an empty disk. It called its archive damaged, and fetched those segments from a peer. Nothing was lost.

## Cause

An owner's key is a hash of the headers, and a visitor's is a hash of the content. So two replicas' keys can differ in the middle of a log. The empty replica did a binary search for its peer's keys, and jumped over the gap.

## Fix

It now looks for every segment. An object under another key counts if its headers or its content have the peer's hash. From the first segment that it lacks, it copies the peer's log.

That costs two reads of one byte for each segment, and up to two whole reads of each object under another key. A visitor's key cannot be matched with an object whose texts have since been erased, so the replica copies from there on. It does the same after an object that is really missing.

## Test

`ArchiveTest.anEmptyReplicaFindsItsObjectsUnderOtherKeysThanItsPeers` and `faults/archive/replaced_log_node_adopts_objects_that_it_never_archived.py`.
