# `local up` and `local down` could miss their own cluster

## Found by

An independent test of the operator's tools, by a model: the first by reading, the second by trying.

## How it showed

A first `local up` that was killed just after it had written the file left a folder that never started. After a running cluster's folder was renamed, `local down` said that nothing was running.

## Cause

The nodes were marked as new only by the run that made the file. Processes are known by the path on their command line.

## Fix

`up` marks a cluster for as long as none of its nodes has started. `down` also looks under the path that the file's data folders name, unless a cluster file is still there, as after a copy.

## Test

`LocalClusterTest`.
