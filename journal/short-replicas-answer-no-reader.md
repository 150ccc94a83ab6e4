# A log replica that is known to be short answers no reader

Current.

## The problem

A gateway takes the higher of any two replicas' answers for all that was acknowledged. Two replicas on old disks [gave too low an answer](bugs/old-log-disks-answer-while-the-newest-come-back.md) while a stopped side got its newest disks back, if control got its own first.
Release 0.9.3 silenced only replicas that had seen the stop, and the runbook asked for the log's disks to be put back first. A replica that was down for the whole stop still answered.

## Options

| option | result |
| --- | --- |
| compare the witnesses with what the replica has committed | rejected in 0.9.3. A sound follower hears of a commit last, so reads would stall with one node down |
| do that only after a stop | the rule of 0.9.3, which misses a replica that did not see the stop |
| **compare them with what it has appended** | chosen |

The wrong guess of 0.9.3 was that sound followers lag, and so cannot be told from short ones. They lag in what they know to be committed. But an entry is committed only once two replicas have appended it, so two sound replicas always pass.

## The design

The witnesses are control and the other side's mirror. A replica answers `saved`, `own_writes` and lookups only once control has told it how far the cuts reach, and while its log reaches as far as any witness has seen. The call that proves a loss is still answered. No format changes.

Reading the first version turned up two faults:

- It read the log's end before the witnesses. A thread that lost its core in between saw a sound leader as short. The end is now read last.
- A restarted replica was ready before control had answered it, so a rolling restart could stop the next one too soon. It now waits for that answer.

A replica that keeps running may have heard control on old disks. Control began an era when it served from those, and its newest disks lack that era, so the replica's node restarts and asks again.

## Cost

A restarted replica answers readers one call to control later. While the other side is out of reach, that call first waits 300 ms for it.

## The limit

Events that no cut holds and that were never mirrored have no witness. If both disks that held them are put back, the cluster is in a state from which it once rightly served, so nothing can tell.

## Tests

`LostDisksTest.norDoThoseThatWereDownForTheWholeStop` was expected to fail, and now requires that no replica answers. `twoSoundReplicasAnswerReadersAtEveryMoment` has the lagging follower.
