# A lasting cut between a gateway and a log's leader failed writes

## Found by

Seed 42 of the simulation's half-faults, `HalfFaultsTest.oneCutLink`.

## How it showed

Every other link worked, but that gateway gave 503 to a write after each 6 s, for as long as the cut lasted.

## Cause

The detour was made for a stall. It was taken only behind an unanswered append, so once that had timed out the next write went the direct way again. A link that refuses at once never led to it.

## Fix

When the leader fails a probe or a connection and answers by the detour, writes keep to the detour until a probe gets through. A restore still goes the direct way.

## Test

`HalfFaultsTest.aGatewayThatIsCutOffFromALogsLeaderGoesOnWriting`, which fails without the fix.
