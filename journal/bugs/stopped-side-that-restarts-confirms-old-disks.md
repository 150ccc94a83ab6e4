# A stopped side that restarted confirmed the other's old disks

## Found by

An independent test of 0.9.1's core, by a model.

## How it showed

The west had stopped, and the east waited on old disks. The west restarted, and the east then served a deleted post.

## Cause

The stop was the last entry of control's log, so a restarted replica did not know that it was committed. Until the election, it said that its side served, and afterwards that it had only just stopped.

## Fix

A replica gives no introduction, and does not count its side as serving, until it has delivered the entries that it found. After a restart, the other side's confirmation thus waits for the election.

## Test

`SurvivorTest.aStoppedSideThatRestartsConfirmsNoDisks` and `faults/old_disks/stopped_side_that_restarts_vouches_for_old_disks.py`.
