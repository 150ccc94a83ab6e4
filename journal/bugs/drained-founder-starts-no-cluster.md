# A file with a drained log node started no new cluster

## Found by

An independent test of the operator's tools, by a model.

## How it showed

One of the first log nodes was drained and stopped. After the loss of all disks, the other nodes were started with `--new-cluster` for a restore. No partition formed, and `import` hung.

## Cause

A new log seats its founders. Only the rosters knew that the seats had moved, and they went with the disks.

## Fix

A node with an empty folder refuses `--new-cluster` if a founder of its data center is drained of all its roles, and says to make a new file with `deploy`.

## Test

`NodeCommandTest`, and `faults/operations/file_with_a_drained_log_node_starts_no_cluster.py`.
