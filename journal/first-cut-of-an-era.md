# The first cut after a restart of control

Current, but the first cut now takes [a smaller part](bugs/starved-stores-are-buried-by-a-backlog.md) than 2,500 events beyond what it must.

## The problem

Control's cuts are the only record of the order in which a data center showed its events. If all three control nodes come back on earlier disks, that order is lost, and disks cannot show that they were put back. Any cut that takes only a part of the events in question may then give the other side a later event without an earlier one.
Two scripts showed this on 0.9.3, `controls_old_disks_reorder_events_abroad` and `controls_old_disks_show_partitions_one_by_one`. [Two attempts](bugs/controls-old-disks-reorder-events-abroad.md) had looked for proof that cuts were lost, and failed.

No proof is needed if every restart of all three counts as a possible restore: the first cut waits for every partition, and goes abroad whole. The wait needs no limit, because a partition that cannot answer stops that side's reads anyway.

But a data center takes writes while its control is down. After an ordinary outage that one cut is then huge, and the other side's own events wait behind it. With the west's control killed for 55 s under 3,000 posts a second, the east failed three reads, although it had no fault.

## Options

| option | result |
| --- | --- |
| A gateway takes no write after five seconds without control | Built as a trial, in ten lines. The east then failed no read. But a power cut of all control machines at peak had refused no write before, and seven tests that write without control failed. On starved machines it could also refuse writes in a move |
| Steps in the order in which events were saved | Wrong. An event that was saved first may have been shown later, if its partition's report was late |
| Trust the nodes that check control's last record | They ask twice a second and may be cut off, so they can miss lost cuts |
| Mark in each log entry whether it may enter a cut | Not built. It would outlast restarts of log nodes. But it needs a new entry format, and an entry to end the wait, which a full disk could not write |
| **Each replica remembers what it has offered to control** | Chosen. No stored format changes |

## How it works

A lost cut cannot have taken more than some replica had told control of. So that amount is kept small while control is away.

- A replica offers new events only within two seconds of an answer from control (`OfferedPosition`, `ControlLink`). It still reports its true length, which eras need, and says how many events it withholds.
- A control that has restarted as a whole first asks every replica what it has offered (`OfferSurvey`). Until it knows, its answers tell the log to go on withholding.
- The first cut with new events takes the most that any replica of each partition had offered, and at most 2,500 events more. It stays whole. The next cut takes the rest, which nobody has seen, and goes abroad in parts.

All three replicas are asked because the log's leaders hand over again and again while they cannot reach control. That also settles a paused, deposed leader, which would report too little.
A replica that has just started counts its whole log as offered. If one of the three stays silent for three seconds after the others have answered, control takes all that the other two have saved. Both make the cut larger, and never too small.

The ledger knows that a cut is the first since a restart, so a leader that takes over in between asks again. A data center that is alone skips all this, since nobody follows its cuts one by one.

A new log leader's first events reach a cut one round trip to control later than before. Nothing changes in a steady state.

## What is left

- If a log replica is away at the end of an outage of control, or has restarted late in it, its partitions' events still come in one step. That costs the other side time, and no right answer. The marks in the log would end it.
- Old disks also take back what a side had shown of the other's events. It shows those again in their order, as in a catch-up. The promises do not cover three old disks of one group, and this is not mended. The next section has what is known.

## What old disks take back of the other side's events

I looked at this again for release 0.13.0. It needs more than old disks under all of control.
If the gateways keep running, they see that control lacks records, answer 503 and restart. In the simulation the cuts had caught up by then. With the whole side restarted in a partition, a counter of 12,000 read 4,200 for one read after the heal, with `Feedshift-Behind`.
`FirstCutTest.oldDisksOfControlTakeBackNothingThatItsSideHadShown` has that run, and is expected to fail.

There is no proof that it cannot be mended, since the log still has every event that was shown. None of these was built.

| option | against |
| --- | --- |
| A gateway remembers what it has shown | Gateways that keep running are safe already |
| No read in a catch-up until the side has once been complete | After an ordinary power cut of an hour, the side would give 503 until it had all of that hour |
| No read until the cut holds what the log had mirrored when the era began | After a plain outage of control, the mirror has the whole backlog, so the side would wait for that too |
| **The same, with what the log had offered to control of the mirror** | It costs an ordinary restart almost nothing, and is the one to build |

The last option extends `OfferedPosition` and `OfferSurvey` to the mirrored streams. Control must keep the result in its ledger for a new leader, and tell the gateways to wait for it.
The wait must end if an operator vouches or abandons the other side, or if that side's cuts never take the events. A mistake there keeps a sound side down after an ordinary restart, so it needs runs on real processes, for which this round had no time.

A second look found three more obstacles, and built nothing either.

- Keeping the visible cut back until it holds that reach looks simplest, and needs no record. But the log's reports are answered with that cut, and a log learns from those answers that it is short, and that it may offer events again. The stores follow it too. So only the gateways' reads can be held.
- Any control replica answers a gateway from its own register. So each of the three must learn that the wait is over, also from a leader of the last release, which cannot tell it.
- A new leader counts as checked once a peer has a visible cut. It must not take that for the end of the wait.

## Wrong guesses

My first form went on admitting the other side's events while home events were withheld. Seed 4 of the simulation broke "never reordered" at once.
An event that both sides had accepted counts only by its home copy, and its mirrored repeat had entered a cut without that. Reports had always given both streams as of one entry, which hid the dependency. Now no mirrored event passes a home event that waits.

I also expected the log's leader alone to know what it had offered. But with all control nodes dead, a leader hands over after one second.

## Tests

`FirstCutTest` has old disks and a plain outage in the simulation, and `CutPlannerTest` the rule itself. Beside the two scripts above, `restart_of_control_stalls_the_other_side` has the outage on real processes.

## Two outages that this brought, in 0.10.0

The survey called the log replicas directly. Release 0.9.3's leader never called the log for a cut, and got its reports through the followers if need be. So a leader that cannot call the log before its first cut stopped that side's reads until the route returned.
An independent test showed it on real processes in two runs of two, where 0.9.3 answered all 278 reads. Now every second attempt goes through a follower.
A hand-over would also have worked. But it needs a rule for when the fault is the leader's own and not the log's, and the follower's answer needs none.

The second outage was at first only a reading of the code. A replica gave control 200 ms for an answer, and offered events only for 2 s after the last one. So a leader whose every answer came later got reports with nothing in them.
With a delay of 400 ms from control to the log, the simulation's reads got 503. A replica that has had no answer for 2 s now waits a whole second for the next. Doubling the timeout after each failure was the other option, but it would slow down every ordinary change of leader.
