# A second move

Current.

## The problem

The number of shards was fixed for a cluster's life. A row node holds whole shards, so that number capped both the nodes that a cluster could use and the data that it could hold.
A cluster that began unsplit could never split. The only way out was an export into a new cluster, with an outage for writers and new tokens and sessions.

The first move already had all that a live change needs: a paced replay, a comparison at one cut, shadow reads, a fence and a way back. But it was written for one pair of stores
with the same shards. A shard's list copy and row copies are bits of one mask, 38 files named the list role, and about 45 read the cluster's one `Sharding`.

## How control steers it

| option | for | against |
| --- | --- | --- |
| A. Two slots in each shard's record | the plain reading of "an epoch's parity names a slot" | With other shards there is no record that both stores share. Every mask in `Move`, `Verifier` and `Trial` would change, and so would the stored records |
| B. A state machine of its own for whole stores | perhaps 250 lines, and no lockstep | It repeats the 22 transitions of `Move` and their guards, most of which were added for a bug |
| C. The whole store as a single shard, with its teams as copies | lockstep for free | One dead node spoils a team, and a move needs two whole teams. Disk checks, trials and details are by node, and would need adapters |
| **D. The source plays the list copy of every target shard** | the same `Move`, `Verifier`, `Trial`, `CutoverGuard`, `Preflight` and `Forecast` | The steps that shards take one by one must be made together |

Only D was built. `SourceCopy` reports to the target's `StoreNodeTracker` as a list node would, and is as far as the source's hindmost shard. The source's own shards stay `finished` under a second `StoreKeeper`,
so they are repaired, shipped and rebalanced by the code that did it before. Freeing the source empties their holders, and a rollback after `finish` is then an ordinary repair of lost copies.

`Lockstep` takes back or completes the steps of a round:

| step | rule | why |
| --- | --- | --- |
| name a cut to verify | all or none | sums are comparable only at one cut |
| cut over, finish | all or none | a cut has one sharding |
| go back | the first takes all | A shard that has lost its copies cannot be compared, and wants to go at once. The others would wait for ever for a comparison that needs it |
| verify a new copy of a shard that has no other | alone | an outage must not wait for unrelated shards |

Four simpler rules were dropped on paper, and `SecondMoveTest` has the first three cases.

- **Each shard has its own trial.** The first to pass asks for its last verification, which is now everyone's. Those digests restart the others' trials, and by the time that they pass, the first one's check has lapsed. So the trial's hold is common to all.
- **A source that replays is lost,** as a list node is. Then a restart of the source's nodes would let a target take over that was never compared with it. A row copy keeps its data, so it only counts as trailing.
- **Restart all checks when their cuts differ.** A shard that fails forgets its cut, so the others would never reach their own verdict.
- **The source serves under the epoch below the target's, and a rollback adds one.** Then the source would serve under the very epoch that the target just had. So a rollback adds three.

## Comparing stores with other shards

Each number of a digest is a sum over rows, so the digests of all shards add up to the same under any sharding. The exception is the table of restaurant tags, which are hints that depend on the number of shards.
Only the target's own copies vouch for those. The source's digest for one target shard is its total less the other target shards', so `Verifier` sees an ordinary list copy.

The price is that a mismatch of the sums names no shard. After a cutover, all target shards are then barred until the source has been replayed, where the first move bars one.
A single wrong copy does not lead there, since a shard enters the sum with the digest that two of its copies have. Buckets that follow the shards' hash ranges would narrow it down, but would change every release's digests.

## The nodes

**A store node sees a cluster with one row store.** It runs on a view of the layout with its own store's shards and nodes, and a cut of another store reaches it with odd epochs, as if a list store served.
So the fence, the pace of standby copies, relays and shipping did not change, and `store` gained about ten lines.

**Cuts, queries and control's records carry the sharding itself.** The first plan had only a store's number, to be looked up in the cluster file. But files reach machines one by one, and return with old disks.
Now a log node or a leader of control with an old file still works. Releases before 0.9.0 would skip the new field and answer with the wrong shards, so a later store's nodes state a shape in their handshake that those refuse.

A gateway's hot set follows the sharding of each cut, so it stays warm through a cutover, and the log derives each cut once again after `finish`.

## What was found on the way

- Erasure took any store node's word that no verification needed an old cut, since each knew the whole plan. With two stores none does, so a plan now names the other store's oldest cut.
- A ledger that was restored from a checkpoint took its plan's version from the target's shards alone. A restarted source node would then never have got the plan that its repair waited for. Reading found it, and no seed did.
- The relay of a local cluster listened only for the nodes that the file had at its start. So after `reshard` or `local add`, a purge could wait for ever to learn the release of a node on the other side.
- The planner divided by zero for machines with no list node among them.
- Some seeds with a 16 KiB heap take minutes. Samples of one showed `NodeCache.level`, which sums over all files 24 times for each file that it fills.

## Runs

All ran with both data centers on three cores of a busy machine, so they say nothing about latency. No second move has been run at `box` or on separate machines.

| run | result |
| --- | --- |
| simulation, 77 seeds of eleven or twelve digits, of which 30 had the optional views and 8 an archive | 76 passed. A few more were still running when their sweeps were stopped. Seed 100000000014 hung in the test, which took `east-row-100` for the drained `east-row-1` |
| the documented steps on a deployed cluster: 6 shards to 8 + 3, a rollback, the same again, a drain, and on to 2 shards with a purge and a rollback after `finish` | No call of about 13,500 failed, and no answer was wrong. Five reads took 1.2 to 1.6 s while six new nodes started. The checker predates erasure, and first had to learn that an export has `erased` lines after a purge |
| the same with random faults and commands | The first try was void: its random operator drained a store below three nodes by hand, and restarted nodes rightly refused that file. Without those drains the same seed passed, through 11 faults that included a wiped target node and a kill of each whole side |
| `chaos --reshard --views --seed 5 --minutes 2.5 --rate 80`: 5 faults, 153 commands, 16 changes of store | **It failed.** None of 27,880 answers was wrong, but outside any fault ten reads took 1.0 to 1.7 s and one write got 503. All were in the first 13 s, in which control lost its leader twice. 25 cold processes on three cores are the likely cause, which no run has confirmed |
| the benchmark's history at 0.003 of full scale (2.2 million events, 6.0 million entries), from 16 shards to 31 + 9 | The sums agreed. The second move took 133 s, of which 107 were the backfill, and the first had taken 113 s. The traffic ended midway, and the final check against the model ran through the cutover and a rollback. It had found no difference in 1.9 million entries when it was stopped |

## Left out

- The target needs nodes of its own, since a node holds one store. They may share machines with the source's.
- A second move replays the whole log. Splitting the source's files would follow the live data alone, but the tags in every feed entry would have to be rewritten, and the result would be no independent build.
