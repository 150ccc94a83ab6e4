# A refill took its first cut from a source whose disks nobody had confirmed

## Found by

A sweep of the simulation's overlapping procedures, in about one seed of fifteen.

## How it showed

The source of a refill started on old disks, and rightly waited for an operator. The refill went on all the same, in one of three ways:

- The refilled side served the old disks' cut, without a write that the source had acknowledged.
- It stopped as gone back in time, once the source had its newest disks again.
- It stood at `copying the log` for ever, because only the old disks had accepted it, or they were of an earlier lineage.

## Cause

`Pairing.whileRefilling` and `Refilling.heard` took any introduction of the source, also one that said that it was unchecked.

## Fix

The refill takes neither its source nor its first cut from such an introduction. So a refill stands still until its source is vouched for, as the runbook already said. No format changed.

A first version also ignored such a source's acceptance. `PairingTest` showed that an abandonment could then end without a new refill, so that part was dropped.
Thus a refill of an abandoned side still stands if the old disks come in the second between its choice of the source and that acceptance. The command then says to run it again.

## Test

`OldSourceTest`. `PairingTest` expected a refill to end with a source that nobody had vouched for, which the command refuses. Its operator now vouches.
