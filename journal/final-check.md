# The promises, checked again

Commit 29196c2, on fresh seeds and a shared 32-core machine. The sweep and the one-off checks ran at
9171f17, which has the same product code. Every run is listed. No answer was wrong, and **one simulated
seed failed**, on a refused write.

| run | faults | store changes | answers | violations |
| --- | --- | --- | --- | --- |
| `bin/feedshift chaos --seed 901 --minutes 5` | 27 | 844 | 122,679 | 0 |
| the same with 902, side by side | 28 | 1,206 | 116,496 | 0 |
| the same with 903, side by side | 29 | 1,102 | 120,237 | 0 |
| `simulation/sweep 700000 300 8` | 4,642 | not counted | 235,260 | **1** |

| promise | how checked | result |
| --- | --- | --- |
| never lost, exactly once, one identity, same in the end | `chaos`, and the sweep with power loss | held |
| feed order, right entries, full pages, one snapshot | both | held |
| own writes, never backward, never reordered, session | both | held |
| fresh at home and abroad, fenced epochs, reads served, well formed | both | held |
| writes taken | both | held in `chaos`; broken once by seed 700099 |
| caught up within 10 s of a minute's partition | `ControlRoleTest` covers control alone, and `chaos` cuts for 15 s at most. So once on a local cluster, with 48,800 events on each side | 1.4 s |
| `migrate pause` and `resume`, and `migrate` with `--dc` and `--shards` | tests reach these only through the admin API or with bad values. So once on a local cluster | only the named shard paused and moved |
| input limits, errors, tokens, cursors | `EventParserTest`, `HttpTest`, `WritesIT`, `ReadsIT`, `AdminIT` | not run here |
| the move's states and guards, backups, deployment | `MoveIT`, `SafeMoveTest`, `BackupIT`, `DeploymentIT` | not run here |
| page p99 under 30 ms, and the throttle's effect | only `bench`: see the [box](box-runs.md) and [full-scale](full-scale-runs.md) runs | not run here |

No test runs the systemd unit or evaluates the alert rules. `DeploymentIT` checks only the names in the rules.

## Seed 700099

At 1.2 s a log node that led a partition was cut off, and it stayed so until 8.9 s. One gateway sent
that partition nothing until 5.2 s, so it still took that node for the leader. Its request held one event twice.
The append met silence, and 167 ms later went to the new leader, which saved one and called the other a duplicate.

`PartitionWriter` answers 503 when it finds a duplicate after an attempt that is in doubt, since the duplicate
may be its own. That is the fix of [fault 1](simulation.md#faults-found-in-the-product). Nothing was lost or
counted twice, and the client may send again. But the simulation requires that a log node is not
missed after 3 s, and this came after 4.0 s.

Commit 1a07fd4 fixes it. A writer with nothing in flight now sends an empty append to each replica once a
second, and follows the one that answers. So it learns of a new leader before its next write. The seed is in
`failed-once.csv`. A duplicate sent before that probe finds the new leader can still get 503.

## After the fix

Commit 1a07fd4, on fresh seeds. The four runs went side by side on the same shared machine. Every run is
listed, and none was repeated.

| run | faults | store changes | answers | violations |
| --- | --- | --- | --- | --- |
| `bin/feedshift chaos --seed 911 --minutes 3` | 18 | 790 | 74,649 | 0 |
| the same with 912 | 17 | 718 | 75,381 | 0 |
| the same with 913 | 18 | 646 | 70,501 | 0 |
| `simulation/sweep 810000 300 6` | 4,644 | not counted | 250,178 | 0 |

All 18 promises held in each `chaos` run, and all 300 seeds passed. The one-off checks were not repeated.
