# The CI runs of 0.10.0

All were on one 32-core machine.

| commit | what ran | result |
| --- | --- | --- |
| 2cf6dd8e | `bin/test`, on 28 cores and beside other work, in 20 minutes | Three failures, all mended: a test of a gateway beside release 0.2.0, dead links, and a changed line of the Redis guide's output |
| between that and d8098db5 | 59 fault scripts, on five sets of four cores | All passed |
| fb59ffc4 | `.ci/run`, in 28 minutes | The modules passed after 517 s, the 59 scripts after 741 s, and then the simulation. **One of 215 system tests failed** |
| f0bd8e76 | the system tests by themselves | All 215 passed, in 752 s with the build |

## The failure

In `UpgradeIT`, a cluster of 0.2.0 was started on the new release, and all its nodes became ready. Some seconds later, after its reads had been checked, one log, control and row node was `waiting`. Its logs were not kept, so **the cause is not known.**

A log replica is not ready while it knows no leader, and the machine's load was about 80: we had just given the simulation eleven JVMs where it had three, beside four clusters. So an election on starved cores is the likely cause. A moment of unreadiness that the release itself causes is not ruled out.

The test is unchanged. CI now runs the simulation and the system tests in turn. `.ci/run` has not run from end to end in that form, and f0bd8e76 differs from fb59ffc4 only in that script and in Markdown. `bin/test` by itself still runs both at once.

## What is not steady yet

In turn, the stages add up to about 32 minutes, which is over the 30 that we aim for.

Each script of `faults/ci.txt` has passed in these two runs, but for `one_bad_change_stops_the_redis_relay`, which was only in the second. None has had five in a row.
`import_holds_back_an_open_pipe` passed in the first and was then taken off the list, since it allows one lost line in a race that has lost more under load. Its last assertion was added after that, and has not run.

Most of the other 370 or so scripts have not run on this release.
