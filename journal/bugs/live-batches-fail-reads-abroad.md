# With the link up, a surge of live batches failed the other side's reads (partly fixed)

The standstills that this entry leaves open were [explained and fixed later](cuts-wait-for-starved-flushes.md).

## Found by

The control run of [a partition's script](heavy-live-writes-in-a-partition-fail-reads-abroad.md), by a model.

## How it showed

On four cores, 200 callers sent the east batches of 100 follows as fast as they were answered. The west refused reads as stale for 36 s in one run, and for 48 s in another.

## Cause

Live batches heeded only their own side's lag, and only from 800 ms. The other side holds mirrored events back from 120 ms, to keep its own fresh. So the east took more than the west applied.

## Fix

Control turns the other side's lag into a cutback for batches, from none at 350 ms to all at 700. A gateway then limits them as it does in a partition, with [turns for callers](surge-shuts-out-a-steady-caller.md).
The usual rate and an import's share are never cut. The rate above that falls while there is a cutback, and rises ever faster while there is none (`BatchAllowance`).

| not taken | why |
| --- | --- |
| shut the gate for all batches while the other side lags | it would refuse steady callers, also in each catch-up |
| heed any lag abroad | stores that stand still would cap this side for hours, just as their users fail over to it |

## Cost, and what remains

The 200 callers saved 380,900 follows, where they saved 880,800, and the west refused no read. Two messages gained a last field, which an older node skips, so the limit acts once both sides' control is upgraded.

The script passed twice on four cores of its own. It **failed** once, with 12 s of refused reads, while a simulation shared those cores. It failed again at 1eb6b8d, on its own four cores of a busy machine, with two refused reads. Neither run was traced.
In a traced one the rising rate overshot to about four times what the stores took, which may be the cause.
On shared cores, a steady 4,000 posts a second that began on a cold cluster also waited up to 6 s in its first 15 s.

Small writes are still held only for their own side's lag, and so is traffic that has become usual.

## A bound on the rise, which was taken out again

Control knows only the age of the other side's oldest work, which shows an overshoot late. The rate rises by up to half in a second. In a model of that signal, a bound of a fifth a second cut the worst age from 3.5 to 5.2 s down to 2.2 s.

On real processes it did not mend the script, which passed once and failed twice, with 1 and 84 refused reads. The machine's load average was over 100. In the trace of the run that passed, the west stood still for up to 1.8 s
while the east was at its least rate, so the overshoot is not the only cause. The bound also holds a new steady caller longer, by 2 s in theory. With it, 3,000 posts a second on a cold cluster once waited 5.5 s, where 6 s bring a 429.

## Test

`LiveBatchesTest.aSurgeGetsWhatTheOtherSideCanApplyAndTheUsualBatchesGoOn`, `WriteFlowTest.aSurgeOfBatchesIsSlowedWhileTheOtherSideIsBehind`,
`FlowControlTest.liveBatchesGiveWayToTheOtherSidesBacklogButNotToItsStandstill`, and `faults/overload/live_batches_fail_reads_abroad.py`.
