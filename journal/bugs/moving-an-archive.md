# Moving an archive brought purged texts back, or left a node unready

## Found by

An independent test of restores and moved archives, by a model.

## How it showed

The documented steps were to copy, restart the log nodes, and copy again. The second copy overwrote objects that a purge had erased, and the status stayed `done`. Before that copy, a restarted node lacked its newest objects, and did not become ready.

## Cause

The steps let nodes run on an archive that was incomplete, and then wrote into it behind their backs. A finished pass also did not know which archive it had searched.

## Fix

Each node's objects are now copied while it is stopped, and nothing is copied after its start. A pass records its archive's location, so a node that starts on another one owes the last purge again. A node still cannot see that somebody else overwrites its objects, until its next pass.

`faults/archive/archive_move_keeps_a_log_node_unready.py` followed the old steps, under which no node could have found the missing objects. It now follows the new ones, with the same load, limits and checks. An independent check, by a model, judged it weaker, since the new steps leave out the trigger. The unready node is thus mended by the procedure, and not by code.

## Test

`ErasureProceduresTest.aMovedArchiveIsSearchedAgain`, and `faults/erasure/moved_archive_gets_purged_texts_back.py` and `faults/archive/archive_move_keeps_a_log_node_unready.py`.
