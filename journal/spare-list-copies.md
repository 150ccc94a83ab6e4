# Spare list copies

Current.

## The problem

A feed had one list copy. With one machine of each role starved, the slowest pages of the baseline spent 35 of their 37 ms waiting for their feed's row ([busy-hosts](busy-hosts.md)). At full scale, the worst 10 s of 0.10.0's baseline was a starved list machine too, with 25 of 32 ms in that stage.
Every other call of a page has a second replica to ask. A [detour](stalled-links.md) goes around a link, but ends at the same node. And a dead list node failed its shards' reads until it had replayed the log.

A second copy doubles the memory, and `deploy` does not know how much data will come.

## The options

| question | option | verdict |
| --- | --- | --- |
| When to keep two | two teams of list nodes, as content has | Not built. It halves what the list store holds, for life. `deploy`'s rule of room for all the data that the other roles can carry asks for about 7.5 GiB a core, so on usual machines it would never be the default. Three nodes would form teams of two and one |
| | **a spare that a node holds only while it has room** | Chosen. The store holds as much as before, so it can always be on. The first copies stay where they were, so an existing cluster can turn it on |
| Who decides | control, from the nodes' reports | Not built. It needs a record for each change, and memory can fill faster than a report and a plan travel |
| | **the node** | Chosen. The plan only offers the spare. Control leaves a spare out of every set of copies unless its node reports it, so the move's state machine has no rule for it |
| When memory is short | treat the spare like the list copy of a moved shard | Not enough. Such a copy is replayed again every two minutes for ever, raises alerts, and holds up a rollback |
| | **drop it at 90% of the room, and build one only if the node stays under 75%** | Chosen. The size is guessed from the node's own shards, and from the spare's size when it was dropped. Since 0.13.0 [both limits are 90%](bugs/restarted-list-node-lacks-a-spare.md), and [a spare that answers alone stays longer](bugs/last-list-copy-is-dropped-as-a-spare.md) |
| Where | a ring of all nodes | Not built. With four nodes in three zones, the last and the first share a zone |
| | by the zones' names | Not built. Naming a zone later would move copies |
| | **pairs of neighbours in the file** | Chosen. Both hold the same shards, so a gather for either's shards is one call |

Most of the machinery existed for [content's list copies](split-shards.md): a bit for each in control, one vote for all of them in a verification, and routes with several nodes.

A spare is barred whenever any list copy of its shard is. Otherwise one that was absent from the comparison could be built later, and serve while the shard waits for the log to decide.

## Wrong guesses

- We took "zones in turn" to be enough for pairs. A test over 16 to 120 machines failed at 39: the largest zone's last two nodes stood side by side. `deploy` now swaps them with earlier ones.
- A node first took every shard that was not its own for a spare, so that it needed no setting. `bench node` gives a list node shards that its file does not, and would have measured them as spares.

## The runs

These ran `bench --scale box --seed 7301 --starve all --baseline-s 25 --after-s 20` on an otherwise idle 32-core machine. The nodes of 6846099f and of 5bd55cb0 took turns, under the newer one's generator. No call failed, and `wrong` was 0 in all six.

| | 6846099f, one list copy | 5bd55cb0, two |
| --- | --- | --- |
| **page p99 in the worst 10 s, ms** | 44.3, 42.8, 38.4 | **10.0, 9.7, 9.4** |
| the same in the baseline | 37.4, 36.9, 37.4 | 6.2, 6.5, 6.5 |
| of which the slow pages waited for their row | 36, 36, 35 | under 0.4 |
| the same on the row store | 7.8, 7.2, 7.9 | 7.8, 7.4, 7.7 |
| cores of all list nodes in the baseline | 1.9, 1.6, 1.7 | 2.1, 2.1, 2.2 |
| the move, s | 128, 115, 131 | 119, 112, 117 |
| the same until every copy is verified | 128, 115, 131 | 151, 143, 148 |
| loading the history, s | 86, 68, 65 | 94, 97, 97 |

The real host was busy in the first old run. The unmeasured warm-up had 550 to 900 ms in both, nearly all of it outside the gateways' stages.

The newer commit has many other changes, and it was not timed with one copy. So these runs do not give the spares' gain by itself. But the wait for the row was nearly all of the old tail, and no other change gives that call a second node in the baseline.
**Loading took over two fifths longer.** Each list node applies twice the events, which is the likeliest cause. A run with `--list-copies 1` would tell. If it is so, a node could put its spares off while an import runs. [On separate machines](runs/the-write-path-at-full-scale.md), a second copy took a list node's workers from 0.95 cores to 1.5 at a lower rate.

On real processes, killing each list node in turn, and one again through a move and a rollback, failed none of 3,984 reads. The slowest took 0.22 s on a crowded machine (`faults/stores/lost_list_node_fails_reads.py`).

## What is left

- A mismatch in either list copy before the cutover has both replayed, so the shard answers no reads meanwhile, as with one copy.
- At full scale, 8 or 10 list machines of 16 GiB have room for few spares. Two whole copies of 80 GB need 15.
- A node applies its partner's events too, also during an import that will end by pushing the spares out.
