# No leader was elected beside one slow disk

## Found by

An independent test of faults known from similar systems, by a model.

## How it showed

With one follower's syncs at 250 ms, the leader was killed. The data center took no write and served no read until the disk was fast again.

## Cause

A vote takes two syncs at the candidate and two at the voter. A round had a fixed 250 to 490 ms, so each vote arrived after its term was over.

## Fix

`Elections` times the rounds. A round is as long as before plus twice the member's own ballot write, and doubles with each term that brings no commit. A member that has voted leaves the candidate that long too, where it used to campaign at its next heartbeat. A candidate whose round is over asks for pre-votes again, so one that is cut off raises no terms and is not slow once the link returns. A leader whose election took several rounds waits up to 5 s for its followers, and not 1 s, or it would step down before a slow one had answered.

Cost: none for a failover on sound disks, which `LeadershipTest` still holds to 800 ms. If a candidate dies just after it got a vote, the next election starts up to half a second later.

## Test

`SlowMembersTest.aLeaderIsElectedBesideASlowMember` delays one member's messages by 0.3 to 2.5 s, and fails with the fixed timeout. `faults/replicas/no_leader_is_elected_beside_a_slow_disk.py` passes.
