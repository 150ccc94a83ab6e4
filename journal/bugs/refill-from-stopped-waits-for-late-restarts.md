# `refill --from-stopped` waited for late restarts, and ended too soon

## Found by

A rerun of `faults/refill/refill_from_stopped_never_ends.py`, on a busy machine.

## How it showed

The command had not ended after 70 s, although both sides answered a moment later. In a second run it ended after 68 s, and the source then gave 503.

## Cause

The source had taken cuts back, so its nodes had to restart. Each first doubted control 75 times, in case the answer was a deposed leader's. That took 14 s, in which the refill stood still.

The nodes that held control restarted a moment before the list node had counted to the end. Control's first answer after its restart reset the count, so the list node restarted 14 s after the others. The command had not looked at the source's nodes.

## Fix

A node restarts at once if control lacks its records and has a later state than it has served in. A deposed leader has no later state.

With `--from-stopped`, the command waits up to a minute until the source's nodes that ran at its start are ready.

## Test

`PutBackTest.theNodesOfSuchASourceRestartAsSoonAsTheyHearOfIt` fails without the first change. Only the script covers the second.
