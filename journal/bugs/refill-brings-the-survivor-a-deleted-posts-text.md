# A refill brings the survivor a text of a post that it has purged

## Found by

A simulated run of overlapping procedures, seed 1000000008046 at 894e3ba1.

## How it showed

One side was abandoned, and the other finished a purge. After the refill, the survivor's log and rows had a text of a purged post, and its purge still said `done`.

## Cause

A post or an edit that only the abandoned side had reaches the survivor in the refill, after the positions that its purge covers. The refilled side extends its own purge over such events, but the survivor does not.
The test below shows that way. That the seed took it is an inference from its steps.

## Fix

**Still open.** The text goes with the next purge or pass, and `erasures/{user}` counts the post until then.
An untried design has the survivor take over the refilled side's positions, if both have the same purge's number.

## Test

`ErasureProceduresTest.theSurvivorsPurgeCoversWhatARefillBringsIt`, which is marked as expected to fail.
