# A full log node took the lead back, and failed writes

## Found by

An independent test of the log, by a model.

## How it showed

A preferred leader with a nearly full disk handed over, got the lead back 35 s later, and refused writes each time.

## Cause

A replica looked for flaws only while it led, and rested for a fixed time after it had handed over.

## Fix

A follower looks too, and counts as unfit for as long as any flaw lasts. It is then not given the lead, and campaigns after the others. One that handed over for lack of control goes on trying control, and stays away until that answers.

Cost: if only a flawed member can win, its election starts about 400 ms later.

## Test

`UnfitLeaderTest.oneWithANearlyFullDiskStaysAway` and `oneThatCannotReachControlStaysAway`, which fail without the fix, and `SlowMembersTest.aFlawedMemberIsNotGivenTheLeadUntilItsFlawEnds`. `faults/replicas/full_log_node_takes_the_lead_back_and_fails_writes.py` passes.
