# Nothing was erased once the list nodes were stopped

## Found by

An independent test of erasure, by a model.

## How it showed

After `migrate finish`, the operator stopped the list nodes, as the documents allow. No purge ended after that. If there had been no erasure before, no text left the log or an export at all.

## Cause

The survey took every silent list node for a holder of texts, and for a node whose release is unknown.

## Fix

A silent list node is passed over while control has no copy on it. Each gateway names such nodes in its report, so the check of the other data center's releases passes them over too. A list node deletes its scratch files when it starts, so it brings no text back.

## Test

`ErasureProceduresTest.listNodesMayBeStoppedOnceTheyHoldNothing`, and `faults/erasure/nothing_is_erased_once_list_nodes_are_stopped.py`.
