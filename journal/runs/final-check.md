# The promises, checked again

Release 0.2.0 was checked at 7fc1d95, on fresh seeds, as an unprivileged user, on a shared and often overloaded machine.
Every run is listed. **No answer was wrong and no saved event was lost. Four of the product's faults were fixed, and three are open, besides one seed that is not explained.**

## The promises

| promise | how checked | result | commit |
| --- | --- | --- | --- |
| never lost, exactly once, same in the end | `chaos`, the sweep and the client | held | 7fc1d95 |
| feed order, right entries, full pages, `newer_than`, ratings, `follows` | all three. The client has stars, prolific authors and 100,000 posts in one millisecond | held | 7fc1d95 |
| own writes | all three. The client reads its own follows, unfollows and deletes back at once | held | 7fc1d95 |
| never backward, one identity, session, fresh at home and abroad | all three | held. For full scale, see [the runs](runs-of-0.2.0.md) | 7fc1d95 |
| one snapshot, never reordered, fenced epochs, well formed | `chaos` and the sweep | held | 7fc1d95 |
| whole exports | all three. The client takes pieces under faults, restores them into a new cluster and reads that | held | 7fc1d95 |
| writes taken | all three | held on real processes. One simulated write was refused: fault 7 | 7fc1d95 |
| reads served | `chaos` and the sweep | one simulated read broke it: fault 10. On real processes none failed outside a fault, but **23 took over 1 s in the first 4 s of run 7402**, while another cluster started beside it | 7fc1d95 |
| others are not harmed | the client's two light users, beside its heavy ones | outside faults none of their calls failed, and the slowest took 345 ms | 7fc1d95 |
| no node dies | all three, and imports that fill the list store | **not held: faults 5 and 6** | 7fc1d95, c24c1b9 |
| one node down is no outage | `chaos` times it | writes resumed within 0.7 s | 7fc1d95 |
| data of 0.1.0 opens whole | the client: loaded and moved on 0.1.0, then stopped and started on 0.2.0 | held | 7430786, less one commit of flow control |
| a cut-off export never passes for whole | a broken pipe, and a gateway killed under HTTP/1.0 | 0.1.0's `curl` and `import` exit with 0, if the cut ends a line. Both now fail | d83319a |
| page latency, a minute's partition, TLS under faults, input limits | | not run here | |

## The faults

| | fault | found by | fate |
| --- | --- | --- | --- |
| 1 | Under light traffic, a few slow acknowledgements held a move or rollback at its lowest pace for over a minute | seed -7099796, and a loosened test | fixed in 6378feb |
| 2 | A list node that was a fifth full ran out of memory at its restart. Live steps had cut 15 bursts to a budget, and the replay wrote all 38M entries | reading, then a script | fixed in 7898bca: a replay fits its room |
| 3 | Over 64 old writes at once got 503 from a healthy archive | six seeds, such as -7299836 | fixed in 7898bca: they wait their turn |
| 4 | A plain import killed both list nodes of 426 MiB. Their sizes were a second old, and their reserve too small | a script | fixed in c24c1b9. It passed one run there, and two while the fix took shape |
| 5 | 64 writers, each with 1,500 follows of authors with 300 posts, can still kill such a node as it fills. Its heap holds about 50 MB more than it counts. It restarts and serves. Larger heaps were not tried | the same script, in two of its last three runs | **open** |
| 6 | A log node stops if its disk is full while it catches up: `IndexKeeper.committed` lets the error of `IdentityIndex.saveOldest` out | seed 7400769 | **open** |
| 7 | A write that needs the archive gets 503 if its leader hands over just then, since `PartitionWriter.sendAlone` does not retry | seed -7399788 | **open** |
| 8 | With a heap of 16 KiB, a long run's export outlasts the simulated client's 8 s | seed 7400601 | fixed [in the test](../bugs/seeds-that-passed-by-another-course.md) |
| 9 | The simulator took a power cut inside a future for a crash, and the sweep could not play a foreign folder | seed 7100283 | fixed in d83319a and 7430786 |
| 10 | With one log node cut off, each brief refusal by a sound replica sent the stores back to the silent one for 400 ms. Cuts trailed, and a read that waited for one took 1.008 s | seed 7401002 | fixed: see [a silent replica](../silent-replica.md) |

A replay's estimate of its size was 12% too low on the benchmark's data, since it leaves most counters out. The heap's reserve has to cover that.

## The runs

| commit | run | faults | store changes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| 7fc1d95 | `bin/feedshift chaos --seed 7401 --minutes 4` | 16 | 410 | 84,694 | 0 |
| | 7402 | 13 | 376 | 83,659 | 23 slow reads |
| | `simulation/sweep -7400000 700 4` | 16,634 | | 869,658 | 1 seed: fault 7 |
| | `sweep 7400000 1200 4`, stopped for time after over 1,000 seeds | | | | 3 seeds: faults 6, 8 and 10 |
| | client 7411, with the heaviest authors | 14 | 260 | 39,118 | 0 |
| | client 7412, with split shards, hubs and an archive | 13 | 200 | 37,979 | 0 |
| | client 7413, whose model was made to ignore one delete in 20 | | | | found in 4 s, as intended |
| earlier | `chaos`, 7101, 6 minutes, at a load average of 140 | 24 | 410 | 135,636 | 49 slow reads, in the first 4 s |
| | `sweep 7100000 900` | 14,454 | | 884,375 | 1 seed: fault 9 |
| | `sweep -7100000 500` | 13,061 | | 503,370 | 1 seed: fault 1 |
| | `sweep 7200000 60`, and `7210000 1500`, which the figures count | 24,617 | | 1,856,395 | 0 |
| | `sweep -7300000 700` | 18,193 | | 860,002 | 6 seeds: fault 3 |
| | clients 7111 to 7115, with 1 to 40 stars for a reader and an upgrade | 91 | 2,888 | 297,915 | 0 |

The client is a one-off script with an exact model of its own, and is not kept. Its rows count calls. Each of its few writers has its own users, so every
page must equal the model's. They make authors with 15,000 to 25,000 followers, bursts, twins and rivals, and follow, unfollow and follow again around deletes.
Meanwhile shards move and roll back, and nodes are killed, frozen, cut off, wiped, made old, or get flipped bits while they run.

## Tests that changed since 0.1.0

| change | as strict? |
| --- | --- |
| the backfill's pace under lone hiccups: the lowest pace was over 0.5, and now the mean is | **No.** Its rewrite hid fault 1. Slow acknowledgements now slow a move by design |
| a mirrored backlog no longer has a bound of 120,000 events for each cut | The bound is now work. `FlowControlTest` checks freshness, also when likes turn to posts |
| `RelaysTest`: two log replicas derive each chunk, where one did | Changed with the design |
| nothing checked an entry's tag, repeated deletes, damage beside a preload, or damage to all row copies while they serve | **No.** d83319a checks all four again |
| a simulated disaster waited under lighter traffic | **No.** 1bc7e55 restores it, which shows fault 8 |
| the tests of mock moves, the stores' post directory and the limit of two billion posts are gone | So is what they tested |
| all others, and the history checker | Yes |

## What is not judged

Beyond the limits in [guarantees](../../docs/internals/fault-run.md#how-the-checker-works):

- In `chaos`, any node fault excuses every failed or slow call until 3 s after it ends. So "writes taken" judged only 5,000 to 6,000 writes in each run.
- Simulated nodes have no set heap, so no seed reaches a full list store. No kept test fills a real one.
- A real process never met a full disk.

## Release 0.1.0

It was checked at 12cea88, whose version of this page has every run. Five `chaos` runs had 138 faults and 591,605 answers, 12,500 seeds had 11.2M answers,
and a client made 449,164 calls, half of them with TLS. None broke a promise. Earlier rounds found two faults, both fixed. A gateway that
missed a change of leader refused a write (seed 700099, fixed in 1a07fd4). And the engine could lose saved rows in a case that the product never reached (ef55903).
