# One slow control disk began a new term every 5 s

## Found by

An independent test of the log and control, by a model. The preferred control node's syncs took 40 or 60 ms, and it had been restarted once. `abandon` was then refused for as long as the test waited, and a cutover came a minute late.

## Cause

Since 0.12.0 a leader waits 40 ms for its successor, and then runs again itself. A vote takes two syncs, so the offer failed, and was made again 5 s later, for ever. Each term began all of control's waits anew, and several are longer than 5 s.

## Fix

Each failed offer doubles that member's rest, and control offers no lead to a disk that it knows to be slow. [The decision](../a-sick-preferred-leader.md) has the options and the cost.

## Test

`SickPreferredLeaderTest.oneThatIsTooSlowToTakeOverIsAskedEverMoreSeldom`, which fails without the fix.
The scripts are `slow_disk_of_one_control_node_keeps_abandon_from_working` and `slow_disk_of_one_control_node_holds_the_cutover_back`.
