# Stale answers under overload

Current.

`bench` counted posts that were not visible within 3 s, at [box scale](runs/box-runs.md) and in two
[trials at full rates](runs/full-scale-runs.md). A probe is wrong only if a read that *began* over 3 s after the
acknowledgement got 404, so these were stale answers, not slow ones or 503s. A gateway checked its cut only against
its own log, which leaves the other data center.

## Reproducing it

Overloading both sides on two cores did not show it: writes stopped being acknowledged first. Starving one side did.
`bench --scale small --rate-factor 20 --page-factor 3` ran on four cores, and for 32 s the west's three log and control
processes were stopped and continued in turn.

| code | seed | stopped, running | stale answers | failed reads |
| --- | --- | --- | --- | --- |
| home log sampled | 2 | 350 ms, 25 ms | 6, all in the west, 3.05 to 4.05 s late | 0 |
| both logs sampled | 2 | 350 ms, 25 ms | 0 | 0 |
| both logs sampled | 3 | 600 ms, 25 ms | 0 | 1,107 |

Each is one run. `FreshAbroadTest` holds the mirror or the cuts back in the simulation.

## Options

| option | verdict |
| --- | --- |
| Slow ordinary writes when the other side trails | Not built. It cannot help events that are already acknowledged. The backlog after a partition would also slow writes, which a partition must not |
| Let control say how far it trails | A stalled control says nothing, and that is the case to catch |
| The gateway samples the other side's log too | Chosen. It is the home rule again, and it fails safe |

The hard part is when *not* to wait, since a slow peer and a cut link look alike. The sample includes the other side's control.
Without it, that side's log goes on acknowledging events that can never cross, and its outage would have taken this side's reads down too.

On 968 simulated nodes, asking all three replicas of both sides cost each gateway about 950 of its 3,000 messages a
second. So it asks two, and a large cluster samples the other side less often, which leaves about 500.

## What counts as a partition

Release 0.2.0 also took 10 s without a mirrored event for a partition, for the sake of a link that is cut for the log alone. That was a wrong
guess. With hung or full log disks, starved log nodes or an absent archive, a side answered 503 from 3 s on, and from 12 s on 200 with a deleted post.

| option | verdict |
| --- | --- |
| Remove each cause of a standstill | Tried once, for flow control. Four more were found |
| Only the gateway's own silence counts | A link that is cut for the log or control alone would stop reads for good |
| Only failed pulls count | A lone replica of a log that is down still answers pulls, with no news. The gateway could then neither prove freshness nor serve |
| Both, and nothing else | Chosen. Each is a call that failed, which a node that is stuck cannot report |

The pullers tell the gateways directly, and only while they fail. Through control's status, the news would have needed a working control leader, and two more fields in every report.

A starved node's calls time out too. So silence counts only the time that the node was awake, and starts again after a break of 500 ms, which is shorter than any timeout
across the link. A gateway [keeps a silence that was long already](bugs/all-gateways-are-unready-for-a-moment.md#a-second-way-while-the-other-side-is-away) through a break of under 3 s. The catch-up is a deadline that each mirrored event extends, and no flag, so it runs out when anything stalls.

## How far behind

The header's age began with the processes, so a side that restarted in a partition said 13 after 30 s.

| option | verdict |
| --- | --- |
| The time of the newest foreign cut | Cuts have no time, and a quiet side makes none, so it could be hours too high |
| A file on each gateway | Gateways are replaced with empty disks |
| Gateways tell each control replica, which keeps a file | Chosen. It replaced the gateways' gossip and the pullers' ages. Old disks bring their old time with them |

It is a Unix time and no age, since an age that waits in a paused node's queue would come out too low. The price is that it is off by the clocks' difference.

## The mirror and the archive

The mirror looked old events up in the archive, so one such event stopped it while the archive was away. Just trusting the home's verdict would count
an event twice: both sides may save it during a partition, and its identity here may be archived before the link returns.

So the home says how far it had mirrored this side when it saved the event, and which events are twins. Only later events of this side can be repeated,
and their identities are held back from the archive. If the home had seen less than is archived, or does not answer, the archive is still asked, so the
count never depends on that holding back. The question is a call of its own, made only when an archived file covers the event's time, since the pull's answer
is shared with release 0.1.0 and cannot gain a field.
