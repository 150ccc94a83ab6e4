# The newest disks left control without a leader

## Found by

Seed 770191 of the simulation in release 0.5.0. The other two orders came from reading the code for the same mistake.

## How it showed

A side had taken writes on old disks and stopped. One of control's newest disks was put back, then the log's, and then control's other two together. The first had joined the abandoned history, and the other two stayed out for good.

## Cause

There were three ways to that end.

1. A halt was not to end while control's cuts were ahead of the log. But control kept the highest length that it had heard, which was the abandoned log's. This is why the [earlier try](forked-log-stops-the-returning-control.md) failed. The halt ended for 400 ms, and the waiting replica joined.
2. A replica may join rightly, since control's abandoned cuts can fit the right log. If it then restarts, nobody has vouched for it, and the other two waited for its newest disk, which it already had.
3. A newest disk whose node had been down has nothing to cut off. It copied the abandoned history while the side was stopped, in the log as in control.

## Fix

1. A halt ends on each partition's last report, and only if none names a loss.
2. A replica notes where it cut off entries that it had found. A peer with the same entries does not wait for it.
3. While a side has stopped, a restarted replica copies no committed entry and takes no snapshot from a member that has been in a working group since its start.

Letting two members outvote the third was considered and not built. Two old disks would outvote a newest one in the same way.

Cost: on a stopped side, an empty or lagging replica stays out until the stop ends or a refill begins.

## What no design can tell

A newest disk that had fallen behind holds only what both histories share. It is then the same as a lagging disk of the history that serves, which must be let in. So it joins a side that serves from old disks after a wrong `vouch`.

When the other two return, two members have one history and the third another, and each may hold acknowledged events that exist nowhere else. Two disks of an abandoned history leave the same picture, so the two must not outvote the third.
They stay out, and their logs ask for a refill, which keeps the events of both histories. An empty disk for the third also ends the wait.

## Test

`ReturnOrderTest` tries all 20 ways to interleave the log's disks with control's, for two lengths of the fork, and the two other cases. It does not depend on a seed. On 7803ca8, four of the 40 orders fail, and all cases of the other two. `oneThatJoinsWhileTheForkServesCostsNoEvent` follows both remedies, for the log and for control.

`faults/old_disks/newest_disks_leave_control_without_a_leader.py` ran the seed, whose course any change alters. It now runs that order on real processes, and passes.
