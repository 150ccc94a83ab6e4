# Old logs that were copied twice kept a node unready

## Found by

An independent test of the runbook on real processes, by a model.

## How it showed

The steps of "A replaced machine returns" were taken twice. The log node then never got ready, and `nodes restart` exited with 1. Nothing was lost.

## Cause

The first pass had renamed the folder to `....carried-over`. The second renamed onto that name, which failed for ever.

The opposite rename had a quieter fault. A refill did not read a finished folder again if a pending one had the same name, though the two may hold different events.

## Fix

Both renames take a free name. Older releases know names of that form too.

## Test

Both tests of `OldLogFoldersTest` fail without the fix. `faults/old_disks/old_logs_copied_twice_keep_a_node_unready.py` showed the bug.
