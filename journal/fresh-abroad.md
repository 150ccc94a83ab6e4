# Stale answers under overload

`bench` counted posts that were not visible within 3 s, at [box scale](box-runs.md) and in two
[trials at full rates](full-scale-runs.md). A probe is wrong only if a read that *began* over 3 s after the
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

The hard part is when *not* to wait, since a slow peer and a cut link look alike.

- Silence is counted in completed samples of the home log, five of them. With a timeout, a gateway that was itself
  starved would have called that a partition and served stale answers, just when it matters.
- The sample includes the other side's control. Without it, that side's log goes on acknowledging events that can
  never cross, and its outage would have taken this side's reads down too.
- A link that is cut for the log alone would block reads for ever, so 10 s without any progress counts as a partition.

On 968 simulated nodes, asking all three replicas of both sides cost each gateway about 950 of its 3,000 messages a
second. So it asks two, and a large cluster samples the other side less often, which leaves about 500.

What remains: if the other side stalls completely for 1.5 s, that is an outage there, and its events may be late for
up to 10 s. A gateway that starts during a partition holds its first reads for those 1.5 s.
