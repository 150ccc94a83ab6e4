# After a change of leader, a repeated rollback let a wrong list copy serve

## Found by

An independent test of the core, by a model, from reading. It was then shown in a module test, and not on real processes. No release has the bug.

## How it showed

A list copy had differed and was being compared again, when control changed its leader. The shard was shown as `blocked`, and a repeated `rollback` handed the reads to the wrong copy.

## Cause

A rollback that is asked for while a shard is `blocked` means that the operator chooses the list copy. A new leader has begun no replay yet, and took that for replays that had failed to decide.

## Fix

While a list copy is disputed, a leader that has begun no replay counts as at work. The shard is `blocked` only once its own replays have differed, or a copy is away.

## Test

`ArbiterTest.aRollbackJustAfterAChangeOfLeaderChoosesNoListCopy`. Without the fix the wrong copy gets the epoch.
