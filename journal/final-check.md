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

## Before the first release (5 January 2027)

Checked at 9e00134, again at ef55903 after [one fix](#a-fault-in-the-engine), and last at 55be185, which has
the same product code as ef55903. Seeds were fresh, and each `chaos` run had 5 cores of a shared machine.
Every run is listed, and no seed was repeated. **No answer was wrong.**

| commit | run | faults | store changes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| 4dc6e19, a rehearsal | `bin/feedshift chaos --seed 5101 --minutes 3` | 18 | 618 | 72,424 | 0 |
| | `simulation/sweep 5100000 200 5` | 2,758 | | 160,751 | 0 |
| | contract client | | | 128,824 | 1, the client's own |
| | detour client | | | 129,787 | 0 |
| 9e00134 | `chaos --seed 5201 --minutes 5` | 30 | 852 | 118,378 | 0 |
| | the same with 5202 | 29 | 738 | 117,573 | 0 |
| | 5203 | 30 | 908 | 117,188 | 0 |
| | 5204 | 31 | 884 | 120,514 | 0 |
| | `sweep 5200000 2500 10` | 40,189 | | 2,136,242 | 0 |
| | contract client | | | 125,230 | 0 |
| | detour client | | | 170,788 | 0 |
| ef55903 | `chaos --seed 5301 --minutes 5` | 30 | 896 | 119,696 | 0 |
| | 5302 | 31 | 888 | 118,786 | 0 |
| | `sweep 5300000 2500 10` | 41,534 | | 2,136,862 | 0 |
| | contract client | | | 126,362 | 0 |
| 55be185 | `chaos --seed 5401 --minutes 3` | 19 | 570 | 73,481 | 0 |
| | `sweep 5400000 500 5` | 8,165 | | 429,957 | 0 |
| | detour client | | | 185,405 | 0 |

The two clients are one-off scripts with a model of their own, and are not kept. Their rows count calls. Both drive
a local cluster, and end by comparing feeds and counters with the model, over about 500,000 events.

- The **contract client** tries what `chaos` leaves out. In the rehearsal it reused connections to a gateway that
  it had killed, which failed one readiness check and ended the script early. It now reconnects.
- The **detour client** puts a proxy between one gateway and its log and list nodes, and stalls one link at a time for up
  to 1.5 s. Meanwhile it breaks that link, freezes its far end, or freezes or kills the other gateway. Its last two runs
  sent 4,503 and 6,552 appends by a detour, and 11 and 20 writes got 503.

| promise | how checked | result |
| --- | --- | --- |
| never lost, exactly once, one identity, same in the end | `chaos`, the sweep with power loss, and the clients | held |
| feed order, right entries, full pages | the same. The clients page through both data centers in turn | held |
| one snapshot, never reordered, fenced epochs | `chaos` and the sweep | held |
| own writes, never backward, fresh at home and abroad | all, also through detours | held |
| session | all. The contract client also needs a 503 in a partition, and a write that does not wait | held |
| writes taken, reads served, well formed | `chaos` and the sweep. No call of the contract client's load failed | held |
| caught up within 10 s of a minute's partition | contract client: cut for 59 s, with over 159,000 events | 1.1 s and 1.0 s |
| a gateway serves while its peer is frozen or dead | contract client, on each store | no call failed |
| list nodes may stop after `finish`; `rollback` then rebuilds them | contract client, with a gateway restarted meanwhile | held |
| a full restart keeps everything, and `export` has every event | contract client | held |
| input limits, problem documents, tokens, ids up to 2^63-1 | both clients: 34 requests | held |
| writes resume within 1.5 s of one node's death | `chaos` reports it | 0.6 s. But in seed 5401 three log nodes restarted in turn gave pauses of 0.5 s that count as one stretch of 1.7 s |
| retreats, stops and the other guards of the move | control's tests, and reading | passed; not provoked on real processes |
| page p99 under 30 ms, the throttle's effect, `import`, TLS | | not run here |

### What the checker does not judge

Beyond the limits in [guarantees](../docs/guarantees.md#how-the-checker-works):

- Any node fault excuses every failed or slow call in both data centers, until 3 s after it ends. So "writes taken" judged
  only 4,000 to 8,000 writes in each run, and "one node down is no outage" is left to the sweep and the reported times.
- An outage excuses stale answers abroad until 10 s after it ends, even if only a list node or the gateways were down.
- `chaos` never stalls one link inside a data center, so it cannot be relied on to reach a detour.

### A fault in the engine

Reading found it, and a test then showed it. After a restart, a file and a memory run were appended together. A compaction
merged that file with the saved ones, and the next manifest named too few files for its position. A further restart
lost saved rows. The product did not reach this, since `ShardAdvance` builds both runs as files or both in memory.
Commit ef55903 keeps such a file out of compactions until its companion is on disk.

Reading found no fault in detours, `OwnWrites.areConclusive`, the retreats, freshness sampling or packed counters.

### Tests that changed since cb5e370

| change | as strict? |
| --- | --- |
| 98996e0 raised the limit of every wait in control's tests from 30 s to 120 s | **No.** 5a19af4 restores 30 s, except in the wait for a third retreat |
| it split a 5 s limit for a move with a dead row node into 4 s and 3.5 s | **No:** 7.5 s in all. Waves now wait for evidence, so the move is slower by design |
| it removed the test that a high page p99 holds the waves | That rule is gone. `SafeMoveTest` and `RetreatTest` test the comparison of the stores that replaces it. Pages that are slow on both stores no longer hold a move |
| power loss after acks runs on eight seeds | Stricter for the product, which must pass all eight. The planted bug needs only one, but at 4dc6e19 each of the eight caught it |
| `OwnWritesTest` leaves the new `committed` field free in empty answers | Yes, and a new test covers that field |
| the planted position bug moved to `appendTogether` | Yes. It is `Step`'s only append, and the bug is still caught |
| `bench` and `chaos` | No check or measure changed. The differences are messages, kept logs, the loader's progress total, and a minor collection every 5 s in their own JVM |
