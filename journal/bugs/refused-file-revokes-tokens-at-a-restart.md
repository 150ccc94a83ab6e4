# One node's refused file ended the valid tokens everywhere

## Found by

An independent test of the fix for [older cluster files](stale-file-lets-a-replaced-machine-vote.md), by a model.

## How it showed

A row node was restarted with a copy from before a rotation, whose generation had been raised. Every gateway then gave 401 to the current tokens, for good.

## Cause

A node that started took the file for the newest if its generation was, though it would have refused it while running. And any token that a file of a higher generation lacked counted as removed, so one node's word was enough.

## Fix

A file that a node would refuse ends no token. Commands now name what they remove, in `removed_tokens`, and only that is passed on. A token that a file merely lacks ends on the nodes that follow that file.

Cost: a token that was removed by hand works on a node that has both an empty disk and an older file.

## Test

`RosterTest.aRefusedFileEndsNoTokenAtAStart` and `anotherLineOfEditsEndsNoTokenElsewhere`. `faults/operations/refused_file_revokes_tokens_at_a_restart.py` failed before and passes.
