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

### When the mirror cannot object

That left one way open. If the link was cut while control was back and a longer forked log was not, control still made cuts of the fork. The side then stopped when the right log returned, and needed a refill.
Scripting it showed a second, with the link up: the fork had written to another partition than the lost events, so it only extended that partition's mirror.

A replica now writes a mark when its side stops, with the era of its last home event. Under a control that serves and lacks this era, it reports a loss and not its length, so the side stops again until the right log is back.

Two simpler marks were dropped on paper. One for a log that the mirror has contradicted misses the second way. One with the log's newest era, stop or no stop, would halt a right log under an old control, which can go on today.

What no design can tell: if the link stays cut from the wrong `vouch` on, the side never stops, and the returning control needs a second `vouch`.
A fork that began at control's last cut then leaves the same disks as a right log whose control is old, and that must serve. With two histories of acknowledged events, only a refill keeps both.

## Test

`PutBackTest.aStopForAForkEndsWhenTheRightLogIsBack`, which fails on 199fe28. All three cases of `aReturningControlMakesNoCutOfAForkThatHadStopped` fail without the mark.
