# A forked log stopped the returning control for good

## Found by

The simulation's new fault, old disks that come back in a random order: seeds 28 and 1026 of that time.

## How it showed

A side had taken writes on old disks and stopped. Control's newest disks were put back before the log's. With all disks back, it stayed stopped.

## Cause

The forked log reported its loss to the returning control, and nothing could end a halt of that kind. In the second seed it also reported its length, so control made a cut that the right log lacked.

## Fix

While its side has stopped, a partition's leader compares its stream with a majority of the other side's mirrors, and the halt ends when they agree. Nodes that had served before then restart.
No halt ends while control's own cuts are ahead of the log.

That last rule was meant for seed 770191, which [a later fix](newest-disks-leave-control-without-a-leader.md) mended. The right log returns while control is on the fork, the halt ends, and one returning control replica joins the fork.
The other two then return together and stay out for their newer records, so control has no leader. It is an outage, and no log is touched.
A replica reports no length while its side does not serve, or once it has diverged, and after a start it first gives the other side 300 ms to object.

Holding back every report of a log with a known loss was my first try. A short log's reports do no harm, and `LostDisksTest` finds the leader by them.

Cost: a restarted log node reports one round trip between the data centers later, or 300 ms if the other side does not answer.
If the link is cut while control is back and a longer forked log is not, control still makes cuts of the fork. The side then stops when the right log returns, and needs a refill.

## Test

`PutBackTest.aStopForAForkEndsWhenTheRightLogIsBack`, which fails on 199fe28.
