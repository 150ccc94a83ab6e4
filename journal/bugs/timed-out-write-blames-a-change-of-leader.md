# A write that had timed out blamed a change of leader

## Found by

Seed 3 of `PipelinedWritesTest`, after other changes had shifted its timing. A write failed with `not_leader`, which no change of leader may cause.

## Cause

The leader's answer to that append was lost, so it waited its whole 6 s. The timeout sent the gateway to the next replica, which does not lead. A partition's writer keeps only its last refusal, and gave that as the reason.
I first suspected the new rules for the lead, but no lead had moved for two seconds.

## Fix

A write whose append has timed out fails with that reason. That it waits 6 s for a lost answer is still a known issue.

## Test

That seed, unchanged, fails without the fix.
