# A sick preferred leader

Current. It refines [hand-overs](hand-overs.md), whose rules now hold for control too.

## The problem

Each group gives its lead back to a preferred member, which spreads the leaders over the machines. That member judged its own fitness, and nobody remembered how its last turn had ended.
Two independent tests, by models, showed what that costs control: [up to 43% of a side's reads](bugs/starved-control-leader-keeps-getting-the-lead-back.md), and [a new term every 5 s](bugs/slow-control-disk-begins-a-term-every-5-s.md).

## The options

| option | outcome |
| --- | --- |
| A follower counts a silence of 0.5 s against itself, in place of 1 s | Not built. It cannot tell its own pause from the leader's death, so each election would leave both followers unfit, and the new leader with nobody to hand over to. It also misses answers that are lost on their way back |
| A deposed leader rests by itself | Not built. A node that crashes forgets its rest, and a file for it would need the disk that may be the cause |
| The offer's 40 ms grow by the successor's sync time | Not built. An idle follower syncs nothing, so it has no figure to report. And the offer would then succeed, and put the lead on the slow disk |
| Control has no preferred leader | Not built. It would mend control alone, and a quiet log partition has the same loop |
| **The leader judges a follower by its answers, and the other members count its failures** | Kept |

The leader counts only the time in which it was awake itself, so a starved leader still finds a successor. A silence of 0.3 s begins the follower's rest again. That is well under the 0.5 s after which it would be deposed.

Control now also leaves a starved machine or a slow disk. It had been left out since its change of leader is dearer, but [a run at full scale](runs/twice-the-peak.md#a-starved-control-leader-stalled-the-app-round) showed that staying is dearer still. So the switch is gone.

That had a side effect, which I saw only when a script's set-up failed on a busy host. A preferred member stayed away for two minutes after any starving, also where all members share one host. A busy host now counts only against a calmer one.

## The figures

These are terms with a leader in `SickPreferredLeaderTest`, in simulated time. Two is the least: the sick member's, and its successor's.

| the preferred member | 0.12.0 | now |
| --- | --- | --- |
| pauses for 0.6 to 0.7 s and runs for 20 to 100 ms, for 90 s | 229 to 269 | 2 |
| pauses for 0.6 or 0.9 s every few seconds, for 90 s | 21 and 22 | 2 |
| crashes every 10 s, 20 times | 41 | 4 |
| syncs in 40 to 90 ms, in an idle group, for a minute | 13 | at most 5, and at most 9 in ten minutes |

## The cost

A preferred member that is restarted several times within ten minutes waits longer each time, and up to 160 s. Until then its node leads fewer groups than the others. No message or file changes.

## What is left

A leader whose pauses stay just under an election's timeout keeps the lead, unless its host reports them as stolen time. With pauses of 380 ms and 2 ms of running, one simulated read of 790 took over a second. With pauses of 100 to 300 ms none did.
It needs a measure of a node's own pauses that the members can compare, since [stalls that all share](bugs/a-shared-stall-sets-off-hand-overs.md) must move no lead. `SickPreferredLeaderTest` has it as an expected failure.

What control's leader waits for still begins again with each term, such as the 10 s before `abandon` and the trial before a cutover. Terms are now long enough for those, unless leaders keep dying one after another.
