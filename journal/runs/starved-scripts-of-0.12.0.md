# CI's scripts on starved cores

Two scripts failed [in CI on a busy host](ci-of-0.12.0.md). We ran them and some others, unchanged, on four cores each. A process of the highest priority kept each core busy for 25 to 35% of the time, in bursts of 25 ms on average.
About four times a second, one node or all were paused for 60 to 120 ms on average, and for 0.4 or 0.7 s at most. The nodes were shown 2 to 50% of stolen time. The join then took 311 to 391 s, and had taken 383 when it failed.

**Neither failure recurred, also without the fixes.** So these runs do not prove that the fixes cure them. The causes came from the nodes' logs, the code and the simulation: [two for readiness](../bugs/all-gateways-are-unready-for-a-moment.md), and [one for hand-overs](../bugs/a-shared-stall-sets-off-hand-overs.md).

| script | before the fixes | with some or all of them |
| --- | --- | --- |
| `second_data_center_joins` | One run passed. One on 0.11.0 was cut off for time | Four runs passed, one of them with all three |
| `log_nodes_are_added_and_drained` | One run passed, and its slowest call took 1.5 s | Two runs passed, with 1.5 and 0.8 s |
| `existing_cluster_names_and_mends_its_zones`, `views_of_the_last_release_get_a_key`, `brief_read_error_erases_row_copies`, `leader_acknowledges_only_what_its_disk_has`, `lost_zone_loses_acknowledged_events`, `crash_beside_a_dead_machine_stops_a_side` | not run | Each passed once |
| CI's short `chaos` run, with no pauses | not run | **It failed** |

The `chaos` run gave no wrong answer, but 154 of the 7,143 reads that no fault excused broke the promise that reads are served within a second. The five that it printed were in its first four seconds, and took up to 1.7 s.
Its wipe of one log node then took 42 s to mend, and 561 reads failed meanwhile, where none did in CI. CI gives it 32 cores, and this run had fewer than three. We did not repeat it on more, so overload is only the likely cause.
