# Random runs of overlapping procedures

Seeds of thirteen digits draw [procedures that overlap](../../docs/internals/simulation.md#overlapping-procedures). Below, a seed is given by what it adds to 1000000000000.
A seed repeats its run only on the same commit. Four older seeds had the same traces with the first version of the new harness as without it.

## Bugs of 0.9.0 with their fixes undone

Each fix was undone by changing one to three lines in a copy of its classes, which went before the product on the class path. That restores the bug's cause, but is not the code of 0.9.0.
The first 9 or 12 seeds that draw the bug's procedures then ran, until one failed. A bug counts as found only if that seed passes on the same commit with the fix.

| bug | what was undone | commit | result |
| --- | --- | --- | --- |
| [abandon-beside-a-refill-or-join](../bugs/abandon-beside-a-refill-or-join.md), the refill | any refill ends an abandonment | 9c1c2b9d | **found** by seed 16, the 4th run: the side is back with no new refill |
| the same, the join | an abandonment needs a recorded peer | 9c1c2b9d | **found** by seed 16, the 3rd run: the west cannot be abandoned |
| [nothing-is-erased-once-list-nodes-are-stopped](../bugs/nothing-is-erased-once-list-nodes-are-stopped.md) | no list node counts as retired | 9c1c2b9d | **found** by seed 20, the 5th run: the purge never ends |
| [stopped-side-confirms-old-disks](../bugs/stopped-side-confirms-old-disks.md) | its three rules in `Pairing` | 4f615c71 | **found** by seed 24, the 4th run: stale answers and short exports |
| [abandon-hides-mirrored-events](../bugs/abandon-hides-mirrored-events.md) | cuts do not take what is only mirrored | 4f615c71 | **found** by seed 19, the 9th run. It showed as a purge that is refused for ever, since a later guard keeps the survivor waiting, and not as the short export of 0.9.0 |
| [purge-passes-over-a-drained-row-node](../bugs/purge-passes-over-a-drained-row-node.md) | the survey leaves drained nodes out | 4f615c71 | not found in 9 runs |
| [purge-after-abandon](../bugs/purge-after-abandon.md) | a survivor's purge wants nothing of the gone side | 4f615c71 | not found in 7 runs |
| [refill-changes-the-state-of-a-view](../bugs/refill-changes-the-state-of-a-view.md) | the refilled side gets only the survivor's views | 4f615c71 | not found in 6 runs |
| [erasure-orders-are-lost-with-a-replica](../bugs/erasure-orders-are-lost-with-a-replica.md) and [refill-brings-purged-texts-back](../bugs/refill-brings-purged-texts-back.md) | no orders from abroad, and no erasure in memory | 9c1c2b9d | not found in 6 runs |
| [refilled-side-serves-while-a-stranded-log-waits](../bugs/refilled-side-serves-while-a-stranded-log-waits.md) | the barrier waits for no seatless node | 9c1c2b9d | not found in 11 runs |

So few runs say little about what a long sweep would find.

## Sweeps

320 seeds ran while the harness was being written: 40 on full-sized clusters, and then 0 to 179, 200 to 259 and the negative 0 to 39 on small ones. 57 failed.
A run takes about 10 s on one core.

| cause | outcome |
| --- | --- |
| [A follower that lagged confirmed old disks](../bugs/lagging-follower-confirms-old-disks.md) | fixed |
| [A refill trusted a source on old disks](../bugs/refill-trusts-a-source-on-old-disks.md) | fixed |
| [A refilled survivor made every chain reload](../bugs/refilled-side-that-abandons-makes-every-chain-reload.md) | fixed |
| A refill's order on a full disk logged an error | it is now refused with its cause |
| [A stale refill passes for a new one](../bugs/stale-refill-passes-for-a-new-one.md) | fixed in 0.9.3 |
| The simulated operator erred, as by giving up a log that `--trust-old-logs` takes, or by not vouching | mended |
| The checker did not know what the runbook says of a lone side's refill: sessions get 409, exports start over, and views are off | it has the reach `LONE_REFILL` for that |

Three failures are **open, and have no scripted test.**

- In one version of seed 5, a side got its newest disks back in a storm, and its control served. Two log replicas stayed out of Raft for ever, with "its data center has stopped".
  By reading, the third kept its `StoppedGroupMark`, which is judged only when a message comes and the group has a leader.
- In seed 37 of 9c1c2b9d, with the erasure fixes undone, a control replica stayed out with the same words, and the side stayed stopped. The cause is not known.
- In seed 55 of 4f615c71, a refresh got 503 twice for its session, at a time that the checker does not excuse. It is not known whether the product or the checker is wrong.

On 928984bf, the fresh seeds 7000 to 7379 ran. 376 passed, and none had a wrong answer. Four failed, and all are settled:

- In 7198 and 7260, the west had stopped, and was still not ready after 120 s. The harness was wrong. It drew a copy from before the west had joined, so the west restarted on its newest disks and went on taking writes.
  The "newest" disks that it got afterwards were old by then, and it rightly stopped. On that commit both seeds pass once the copy holds the west's disks, and only such copies are drawn now.
- In 7187 and 7279, one refresh got 503 for its session, at a time that the checker does not excuse. That [is fixed](../bugs/session-of-a-lone-refill-waits-for-the-other-side.md) in 0.9.3.

## Sweeps for 0.9.3

Seed 8046 failed at 894e3ba1, since a refill brought the survivor a purged text. That [is fixed](../bugs/refill-brings-the-survivor-a-deleted-posts-text.md).

| commit | seeds, in full | kind | result |
| --- | --- | --- | --- |
| 3ba1d4ed | -1000000009023 to -1000000009000 | overlapping, with an archive | 23 passed. In -1000000009011, [old log disks gave stale reads and short exports](../bugs/old-log-disks-answer-while-the-newest-come-back.md), which a later commit fixes for that seed |
| dc1eb854 | 910000 to 910015 | plain | all 16 passed |
| c8e3d0da | 1000000009100 to 1000000009107 | overlapping | all 8 passed |

### A purge that rightly waited

In seed -1000000008051 of c95ef528, the lone west ran on old disks for three seconds, and got its newest back. Its purge then waited for good, with "another cluster may be using its archive".
The first guess was a false alarm from 713b32f0. But a trace of the claims shows that only rules of 0.9.2 took part:

1. No claim had been renewed since the disks were copied. So the old disks were the owners, and renewed the claims with stamps that the newest disks lacked.
2. The first node to get its newest disk took its claim over, since its two peers were still owners on their old disks.
3. Those two came back within 70 ms of each other. Each had one witness where it needs two, and the east was cut off.

The nodes would see the same if the old disks were a restored original that lives on, and the newest were started as a drill. One witness cannot be enough, since a copy has one whenever a node of its original was down.
So the purge is right to wait for [the operator to delete the claims](../../docs/archive.md#copies-and-restores), and the product is unchanged.

The simulated operator now does so (`LostClaims`), once for each side, and only when a purge asks for it. Claims that a lone side's old disks wrote must still stand, and leave it fewer than two owners.
Any other such wait still fails the run. With that step, the seed passes at its commit. `LostClaimsTest` has a case in which the step is taken, and one in which it is not.

## The old seeds

The seeds in `failed-once.csv` no longer replay their failures. Faults 3 and 4 of [the first sweeps](../simulation.md) had no scripted test, and now have one in `ScratchFileTest` and `FoundFaultsTest`.
Neither was run with its fix undone. Fault 8 still has none.
