# CI before release 0.12.0

**`.ci/run` has not passed in one go.** Its stages ran separately on one machine of 32 cores, and all of the later ones on the release's product code.

| stage | result |
| --- | --- |
| the simulation, at e7f6f1b0 | Two of 1,148 tests failed, and were mended. `ArchitectureTest` had not been told of a class that was split off. `LargeClusterTest` counted twice the gathers, which is [the price of feeds without tags](../feeds-without-tags.md) while a hot set is empty |
| the TypeScript client | One file was not formatted |
| the system tests | All 223 passed, in 15 minutes |
| the modules | `SafeMoveTest` had an old figure, and was mended. `BackgroundPriorityTest` timed out when I ran it at the lowest priority beside the system tests, and passed at the usual one |
| the 62 fault scripts | **59 passed and three failed,** in 19 minutes |
| the short `chaos` run | It passed, in 89 s |
| the simulation again | None of its 1,155 tests failed |

## The three scripts

All three failed in the run's first minutes, while the host took 21 to 26% of the machine's cores. None lost an event or gave a wrong answer. No script failed once the host had become quiet.

| script | with the busy host | once more, on the quiet host |
| --- | --- | --- |
| `log_nodes_are_added_and_drained` | Seven calls failed. The first was a write in the west, where no seat moved, to a partition that had no leader | It passed |
| `second_data_center_joins` | Four calls found no ready gateway | It passed |
| `end_of_a_control_outage_stalls_the_other_side` | The slowest read took 2.1 s, where 2 are allowed | 0.4 s, and 1.4 s for 0.11.0 beside it |

I ran them again to tell the host from the code, and changed nothing in them. That does not clear the code: 0.11.0 did not run under that load, and the nodes' logs were not kept.
This release changed hand-overs and the gateways' readiness, so the first two are leads. They were [followed on starved cores](starved-scripts-of-0.12.0.md).
