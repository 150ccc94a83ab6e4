# `dev` ended with 143, and left its data behind

## Found by

CI, where `DevIT` failed once, at the stop of its shared server. The same commit had passed before.

## How it showed

The log had only the exit code. Five servers on four cores then took writes, and got SIGTERM at random moments. At least six of about 30 stops failed to delete the temporary folder, and exited with 143.

## Cause

A node's stop drops its waiting tasks, but lets running ones go on. A flush or a merge still made, renamed and deleted files while `dev` deleted the folder. After a restart inside `dev`, such a task could also have changed the files of the node that replaced it.

Reading that restart showed a second fault. A timer that was held while `dev` dozed was set on its stopped loop, which threw. It was not seen on real processes.

## Fix

A node's stop waits for the changes to its folder that are under way, and the folder refuses all later ones. A stopped loop drops a timer, as it already dropped a task.

Waiting for the tasks themselves was weighed, and left. One that repeats a failed read can go on for long.

## Cost

Opening, renaming and deleting a file take a shared lock.

## Test

`RealHostTest.aStoppedNodesTasksLeaveItsFolderAlone` and `aTimerOfAStoppedNodeIsDropped` failed without the fix. With it, none of 35 stops under the same load failed.
