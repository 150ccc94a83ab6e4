# A stall that all nodes shared set off hand-overs

## Found by

`log_nodes_are_added_and_drained`, which failed once [in CI on a busy host](../runs/ci-of-0.12.0.md): a partition took no write for 6 s. **That run's logs were not kept, and it did not recur under starved cores.** So this is the one cause that we found for such a pause, and is not proven to be that run's.

## Cause

A log's leader hands over when control has not answered it for a second, since its link may be cut. It counted its own stalls in that second. So whenever a host or a disk stalled for all nodes, every leader woke up and handed over, and often in the midst of the trouble.
A change of leader takes about seven syncs in a row, where a commit takes one. If that is too slow, the election fails, and the next round is twice as long.

## Fix

Only time in which the leader was awake counts, by the same `Silence` with which the sides watch each other. A leader whose link is cut hands over as soon as before.

We ran three log nodes with control on two cores under steady writes, with and without the fix, side by side. Each had 12 spells of each kind, which lasted 6 s.

| the slowest call of a spell, in s: median and worst | before | after |
| --- | --- | --- |
| each sync takes a random time, 250 ms on average | 2.2, 4.2 | 2.2, 3.8 |
| and each node is also paused for 0.1 to 0.9 s at a time, three fifths of the time | 3.8, 6.5 | 2.1, 4.9 |
| the log's hand-overs in all 24 spells | 41 | 8 |

No call failed in either run. A write gets 503 once it has waited for 6 s, and is not under way.

## Wrong guesses, and what was left out

We first suspected [0.12.0's hand-overs](../hand-overs.md) from starved hosts. In a simulated group whose members paused at random, 30 runs of two minutes had a longest gap between commits of 1.7 s without stolen time, and 1.8 s with about 200 such hand-overs.
But one that begins just as all syncs turn slow does lengthen the gap: the worst of 400 spells rose from 1.1 to 3.6 s. Nobody can know of that beforehand. Once a member's sync has been slow, it is offered no lead for 2 s.

We also let a candidate wait up to 2 s for a voter that has not answered, in place of starting a new term. That worst gap fell only to 3.3 s, so the rule was not kept.

## Test

`IngestTest.aLeaderThatStallsTogetherWithControlStays` has one long stall, and several short ones. Both cases fail without the fix.
