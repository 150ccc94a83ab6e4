# A starved control node kept getting the lead back

## Found by

A run at full scale, and then an independent test of sick nodes, by a model. The preferred control node stood still for about 0.7 s at a time. The others offered it the lead 48 times in a minute, and 1,188 of 2,750 reads got 503.

## Cause

A leader was deposed after 0.5 s of silence, but a follower took itself for fit unless it had missed a whole second. Losing the lead set no rest. And only the log's leaders left a machine whose host withheld its cores.

## Fix

The leader judges its followers by their answers, a member's rest doubles each time that it loses the lead, and control follows the log's rules. [The decision](../a-sick-preferred-leader.md) has the options and the cost.

## Test

`SickPreferredLeaderTest`, whose cases of pauses and crashes fail without the fix. `StarvedLeaderTest` now runs with no switch turned on, so its case that other groups keep a starved leader is gone.
`PausingLeaderTest` plays whole clusters. Without the fix, about 150 of its 800 reads fail or are slow, and a few in the other data center lack events of over 3 s ago.
The script is `starved_control_leader_keeps_getting_the_lead_back`.
