# Replicas that restarted together threw sound post directories away

## Found by

It was a known bug of release 0.4.0.

## How it showed

After a clean restart they rebuilt from the first entry. With the archive away, the side was down.

## Cause

A directory that was ahead of a current replica counted as foreign. But a replica's last entry is not known to be committed until the group has a leader.

## Fix

The verdict waits until the log has committed that entry or lacks it.

## Test

`ArchivedLogTest.replicasThatRestartTogetherKeepTheirPostDirectories`, which fails on 199fe28. `faults/replicas/restart_discards_post_directory.py` passes.
