# A brief read error at a start kept a side down

## Found by

A reading of the code, by a model, after [the like bug in log nodes](brief-read-error-erases-post-directories.md).

## How it showed

A side's three log nodes started while their ballots gave `EIO` for 2 s. The side stayed down on sound disks, until the nodes were restarted again.
In a module test, control's three checkpoints did the same, once control had deleted the start of its log.

## Cause

Each file is read once, and a failed read counted as damage. A replica then expects the term or the state from its peers, which had given theirs up too.

The suspicion was worse: that a dropped checkpoint loses a mismatch or an era. No such case was found. The file is not deleted, and a replica stays out of Raft until it has replayed all of its log or taken a peer's state.

## Fix

Both files are read through `PatientDisk`, as row copies are. An error is damage after 10 s on a disk that can read other data, or after an hour.

## Cost, and what remains

A start takes 10 s longer for each such file with a bad sector, and 20 s for control's ballot, which is read twice.

If all three checkpoints are really damaged, the side needs a refill. Since 0.9.1 the roster is read in the same way. A node's other small files are still given up at the first error.

## Test

`ControlRoleTest.wholeGroupRestartsThroughABriefReadError` and `faults/replicas/brief_read_error_at_a_start_keeps_a_side_down.py` fail on 0.6.0. `aPeerMakesUpForAFileThatStaysUnreadable` covers an error that lasts.
