# A Raft group sat out half a minute after its fault had gone

## Found by

A reading of the code, by a model, and then shown in simulation.

## How it showed

With one member dead and 70% of the messages lost for two minutes, the group had no leader for up to 30 s after the loss ended. One run in ten waited over 22 s. After delays of 3 s, it was up to 15 s. It was not shown on real processes.

## Cause

The fix for [a slow disk](no-leader-is-elected-beside-a-slow-disk.md) doubled a round up to six times, to between 16 and 31 s, and added twice the last ballot write, however long that had hung. A member that has voted sits out its whole round.

## Fix

A round doubles four times at most, and a ballot write counts for 2.5 s at most. A leader waits only 5 s for its followers, so longer rounds gained next to nothing. The longest wait in 320 runs with lost messages is now 6.7 s, and after delays of 3 s it is 3.4 s.

Ending a round only on a refusal, and asking for votes again meanwhile, would cut that further. It was not built, since it changes how every election runs.

Cost: a group whose only other live member takes over about 6 s to vote may elect no leader. Its writes would time out anyway.

## Test

`SlowMembersTest.aLeaderIsElectedSoonAfterManyElectionsHaveFailed` fails without the fix. The bound on a hung write has no test, since a simulated sync takes no time within its task.
