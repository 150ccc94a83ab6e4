# No leader was elected while all syncs were slow

## Found by

An independent test of the log, by a model.

## How it showed

With every sync at 200 ms, writes were saved until a node was killed, and none for the minute after.

## Cause

A vote takes two syncs at the candidate and two at the voter. A round had a fixed 250 to 490 ms, so each vote arrived after its term was over.

## Fix

The same as for [one slow disk](no-leader-is-elected-beside-a-slow-disk.md).

## Test

`SlowMembersTest.aLeaderIsElectedBesideASlowMember` delays one member's messages by 0.3 to 2.5 s, and fails with the fixed timeout. `faults/replicas/no_leader_is_elected_while_syncs_are_slow.py` passes.
