# A purge skipped the objects of a log node whose addition was called off

## Found by

An independent test of pairs of procedures, by a model. A test of moved archives saw the holders spoil each other's uploads.

## How it showed

A purge waited for a new log node that had died. When the addition was called off, the purge was done, and that node's objects still had the text. With several moved seats, purges also showed "differs from what was uploaded".

## Cause

A finished pass did not record whose objects it had searched. And every holder of a moved seat rewrote the same objects of the former holders, through one draft.

## Fix

A pass notes the parts of the archive that it covers, and counts only while no other is due (`ArchiveScope`). Only the first seat erases in former holders' objects. A purge is not done while a log node and the gateway disagree on which log nodes have work, or while a seat's holder reports no replica. The cost is one more pass after a change of the log nodes, and one after the upgrade.

## Test

`ErasureProceduresTest.theObjectsOfALogNodeWhoseAdditionIsCalledOffAreErased`, and `faults/erasure/purge_skips_the_archive_of_a_called_off_log_node.py`. The spoiled uploads have no test of their own.
