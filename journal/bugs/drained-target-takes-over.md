# A drained target took over the reads

## Found by

An independent test of second moves, by a model.

## How it showed

A second move waited for disk, and the operator gave its target up by draining the nodes. The disk gained room, and the move cut over to them. Once they were stopped, every read failed.

## Cause

`nodes drain` refused only a store that held copies, and control looked for a drain only when a command arrived.

## Fix

`nodes drain` also refuses a store that the shards are bound for. Control begins no backfill on a drained store and hands it no reads, in either direction, and the status names the drain. It does not roll back by itself, since its cluster file may be out of date.

## Test

`SecondMoveTest.aTargetThatIsDrainedWhileItsMoveWaitsGetsNoCopies`, and `faults/reshard/drained_target_takes_over.py`.
