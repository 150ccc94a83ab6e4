# `verify` passed a wrong copy of the source

## Found by

An independent test of second moves, by a model.

## How it showed

A second move was held at `ready`. One source copy had a wrong text, and reported 0.1 s after the others. Three runs of `migrate verify --wait` exited with 0, and the copy went on serving.

## Cause

A source shard entered the sum as soon as two of its copies agreed. The target's verdict then ended the verification, and the third digest was dropped. The command also looked only at the target's shards.

## Fix

The sum waits for every built source copy that may be read, unless it is stuck. If they differ, the source's own verification settles that first, so neither a cutover nor a rollback goes ahead meanwhile.
The command exits with 4 if a source shard had a mismatch. A verification now takes as long as the source's slowest copy.

## Test

`SecondMoveTest.aVerificationWaitsForTheSourcesSlowestCopy`, `MigrationStatusTest.aVerificationFailsIfTheSourcesCopiesDifferedOnTheWay`, and `faults/reshard/verify_passes_a_wrong_source_copy.py`.
