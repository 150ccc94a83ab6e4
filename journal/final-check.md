# The promises, checked again

Checked on 5 January 2027 at 12cea88, on fresh seeds and 20 cores of a shared machine. Every run is listed,
and no seed was repeated. **No answer was wrong, and no fault was found in the product.**

## The promises

| promise | how checked | result | commit |
| --- | --- | --- | --- |
| never lost, exactly once, same in the end | `chaos`, the sweep with power loss, and the client, which also compares each side's `export` | held | 12cea88 |
| feed order, right entries, full pages | all three. The client has feeds of thousands of entries, with equal times | held | 12cea88 |
| own writes, never backward, session, fresh at home and abroad, fenced epochs | all three | held | 12cea88 |
| one identity, one snapshot, never reordered, well formed | `chaos` and the sweep | held | 12cea88 |
| writes taken, reads served | all three. Outside a node fault and the 3 s after it, no call of the client failed or took over 1 s | held | 12cea88 |
| one node down is no outage: writes resume within 1.5 s | `chaos` and the client time it, and the sweep requires 3 s | 0.7 s at most. Reads took up to 1.2 s beside a frozen log node | 12cea88 |
| caught up within 10 s of a minute's partition | client: cut for 59.5 s, with a log node and a row node killed meanwhile | 0.4 s and 0.5 s, with over 110,000 events. **At full scale it has no margin:** [run 8](full-scale-runs.md#run-8-766e8eb-seed-35) took 9.3 s, and 10.5 s as readers saw it | 12cea88 |
| a mock move leaves no trace | client: row nodes killed, frozen and denied writes in mid-mock; a move and a rebalance started in mid-mock; a move after all four mocks. `MoveRehearsalTest` now fills the disk | held: digests and answers were right, and no scratch folder stayed | 12cea88 |
| a node on standby yields, and stops when it serves | client, from the threads' priorities | niceness 10 in a mock, 0 after cutover | 12cea88 |
| `import` survives a dead node | client: a log node and a gateway killed during 900,000 events | exit code 0, and each event counted once | 12cea88 |
| a TLS deployment under faults | client: `deploy` with mutual TLS and HTTPS, `tls renew`, then kills, freezes and empty disks | held | 12cea88 |
| list nodes may stop after `finish`; `rollback` then rebuilds them | client | held | 12cea88 |
| pipelined requests are answered in order | client: 400 writes and reads at once, plain and in TLS | held | 12cea88 |
| input limits, problem documents, tokens, ids up to 2^63-1 | an earlier client: 34 requests | held; not repeated | ef55903 |
| `migrate pause` and `resume`, with `--dc` and `--shards` | once, on a local cluster | only the named shard paused and moved; not repeated | 9171f17 |
| retreats, stops and the other guards of the move | control's tests, and reading | not provoked on real processes | 55be185 |
| page p99 under 30 ms, and the throttle's effect | only `bench`: see the [box](box-runs.md) and [full-scale](full-scale-runs.md) runs | not run here | |

## The runs

| commit | run | faults | store changes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| 12cea88 | `bin/feedshift chaos --seed 6101 --minutes 5`, on 5 cores | 27 | 856 | 118,950 | 0 |
| | 6102, side by side | 28 | 760 | 117,233 | 0 |
| | 6103, side by side | 27 | 844 | 116,894 | 0 |
| | 6104, side by side | 29 | 926 | 117,641 | 0 |
| | 6105, on 10 cores with the optimizing compiler | 27 | 840 | 120,887 | 0 |
| | `simulation/sweep 6100000 2500 10` | 43,227 | | 2,210,572 | 0 |
| | `sweep 6200000 10000 10` | 165,784 | | 8,956,065 | 0 |
| | client 6111, local | 10 | | 99,862 | 0 |
| | client 6112, TLS | 16 | | 94,694 | 0 |
| | client 6113, local, with whole mocks and a rebalance | 10 | | 126,432 | 0 |
| | client 6115, TLS, with whole mocks | 16 | | 128,176 | 0 |
| | client 6114, whose model was made to ignore one delete in 20; stopped after 30 s | | | | found at once, as intended |

The client is a one-off script with a model of its own, and is not kept. Its rows count calls. It imports 1.2 million
events into nodes with ZGC and row heaps over 1 GiB, which mock moves need and `chaos` lacks. Six writers then add about
250,000 more. Each has its own users and sends its session, so every page must equal the model's.

**The slowest recovery.** With all three of a side's row nodes killed, its reads were out for 3.2 to 4.2 s in three runs, and for **13 s** in 6115.
There the new processes took 6 s to begin their replay and 40 s to prepare their heaps' huge pages, against 3.5 s
in 6112. The cause was not established.

## Reading the changes since cd900fe

Reading found no way to lose an event or give a wrong answer in mock moves, priorities, `KeySorter`, `Tally`, digests,
shared replays, early fetches, the log's wait for control, pipelining or mapped reads. No test was loosened:
`LostDisksTest` only moved its setup into the tests that need it, and two others follow new signatures.

`chaos` seed 6101 and about 3,000 of the sweeps' seeds had already been run on an earlier commit, while [the catch-up](catching-up.md) was changed. The rest were new.

## What is not judged

Beyond the limits in [guarantees](../docs/guarantees.md#how-the-checker-works):

- In `chaos`, any node fault excuses every failed or slow call in both data centers, until 3 s after it ends. So "writes taken" judges
  only 4,000 to 9,000 writes in each run, and "one node down is no outage" is left to the sweep and the reported times.
- An outage excuses stale answers abroad until 10 s after it ends, even if only a list node or the gateways were down.
- `chaos` never stalls one link inside a data center, so it cannot be relied on to reach a detour.
- Neither `chaos` nor the sweep reaches a mock move. Only `MoveRehearsalTest` and large `bench` runs keep doing so.
- A real process met a limit on file size, and only the simulation a full disk. The TLS deployment had no partition.
- No test runs the systemd unit or evaluates the alert rules. `DeploymentIT` checks only the names in the rules.

## Earlier rounds

| commit | run | faults | store changes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| 29196c2 | `chaos`, 5 minutes, seeds 901 to 903 | 84 | 3,152 | 359,412 | 0 |
| 9171f17, the same product | `sweep 700000 300 8` | 4,642 | | 235,260 | **1** |
| 1a07fd4 | `chaos`, 3 minutes, 911 to 913 | 53 | 2,154 | 220,531 | 0 |
| | `sweep 810000 300 6` | 4,644 | | 250,178 | 0 |
| 4dc6e19 | `chaos`, 3 minutes, 5101 | 18 | 618 | 72,424 | 0 |
| | `sweep 5100000 200 5` | 2,758 | | 160,751 | 0 |
| | contract client | | | 128,824 | 1, the client's own |
| | detour client | | | 129,787 | 0 |
| 9e00134 | `chaos`, 5 minutes, 5201 to 5204 | 120 | 3,382 | 473,653 | 0 |
| | `sweep 5200000 2500 10` | 40,189 | | 2,136,242 | 0 |
| | contract client | | | 125,230 | 0 |
| | detour client | | | 170,788 | 0 |
| ef55903 | `chaos`, 5 minutes, 5301 and 5302 | 61 | 1,784 | 238,482 | 0 |
| | `sweep 5300000 2500 10` | 41,534 | | 2,136,862 | 0 |
| | contract client | | | 126,362 | 0 |
| 55be185, the same product | `chaos`, 3 minutes, 5401 | 19 | 570 | 73,481 | 0 |
| | `sweep 5400000 500 5` | 8,165 | | 429,957 | 0 |
| | detour client | | | 185,405 | 0 |

- The **contract client** tried what `chaos` leaves out, over about 500,000 events: a frozen or dead peer gateway, a full restart, a session's 503
  in a partition, and a 59 s cut with over 159,000 events, caught up in 1.1 s. Its one failure was a connection that it reused to a gateway it had killed.
- The **detour client** stalled one gateway's links to its log and list nodes for up to 1.5 s, and meanwhile broke the link, froze its far end, or
  froze or killed the other gateway. Its last two runs sent 4,503 and 6,552 appends by a detour, and 11 and 20 writes got 503.
- In seed 5401, three log nodes restarted in turn gave pauses of 0.5 s that count as one stretch of 1.7 s.

### Seed 700099

A partition's leader was cut off. One gateway sent that partition nothing for 4 s, so it still took that node for the leader.
Its next request held one event twice, met silence, and went to the new leader, which called one a duplicate.
`PartitionWriter` answers 503 to a duplicate after an attempt that is in doubt, which is the fix of
[fault 1](simulation.md#faults-found-in-the-product). Nothing was lost or counted twice, but a log node must not be missed after 3 s.

Since 1a07fd4, an idle writer probes each replica once a second, and so learns of a new leader before its next write. The seed is in
`failed-once.csv`. A duplicate sent before that probe finds the new leader can still get 503.

### A fault in the engine

Reading found it, and a test then showed it. After a restart, a file and a memory run were appended together. A compaction
merged that file with the saved ones, and the next manifest named too few files for its position. A further restart
lost saved rows. The product did not reach this, since `ShardAdvance` builds both runs as files or both in memory.
Commit ef55903 keeps such a file out of compactions until its companion is on disk.

### Tests that changed between cb5e370 and 55be185

| change | as strict? |
| --- | --- |
| 98996e0 raised the limit of every wait in control's tests from 30 s to 120 s | **No.** 5a19af4 restores 30 s, except in the wait for a third retreat |
| it split a 5 s limit for a move with a dead row node into 4 s and 3.5 s | **No:** 7.5 s in all. Waves now wait for evidence, so the move is slower by design |
| it removed the test that a high page p99 holds the waves | That rule is gone. `SafeMoveTest` and `RetreatTest` test the comparison of the stores that replaces it. Pages that are slow on both stores no longer hold a move |
| power loss after acks runs on eight seeds | Stricter for the product. At 4dc6e19 each of the eight caught the planted bug |
| `OwnWritesTest` leaves `committed` free in empty answers, and the planted position bug moved to `appendTogether` | Yes. A new test covers that field, and the bug is still caught |
| `bench` and `chaos` | No check or measure changed |
