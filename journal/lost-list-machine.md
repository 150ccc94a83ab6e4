# A list machine that is lost, or full, in mid-move

Current. Since 0.11.0, this concerns only shards that have no [spare list copy](spare-list-copies.md).

## The problem

A feed shard has one list copy. If its machine is lost in mid-move, its pages fail until its row copies take over. Release 0.7.0 then ran the whole move at full speed, but the lost shards waited
for every other build on their row nodes. In a large move their digests began only after a further wait for the list node. A full list store refused writes for as long, since all shards cut over together.

The limit is the time to fetch the rest of the log, and to build and digest one shard. Only a second list copy of the feeds would go below that, and it needs four fifths more memory.

## Options for the order

| option | verdict |
| --- | --- |
| a rank for each shard in the plan, which the builds, the catch-up and the digests all follow | Not built. It changes the wire and three stages, and a step's copies catch up only once all of them are built |
| **control pauses the other backfills on the same row nodes** | Chosen. A step goes on fetching for paused copies, skips their builds, and later goes on from what it has saved. Older row nodes do the same, so only control changes |
| also cancel the builds that are under way | Not built. A build uses its fetched changes up, so it would have to fetch again |

The pause is in the plan and not in control's records, so no stored format changes. A new leader sends every backfill's plan again.

A list node is relieved in the same way once it is 85% full and would fill within two minutes. Its largest shards go first, as many as hold a quarter of its data. They keep their trial.

## What it gained

The east had five list nodes, three row nodes, 20 shards and 10M entries, with no traffic. All processes shared four cores of a busy machine. One list node was killed just before the move began, and only control's release differed, in turn.

| seconds from the start, three runs each | 0.7.0 | hurried |
| --- | --- | --- |
| the four lost shards serve again | 12.7, 12.0, 15.4 | 4.4, 3.8, 3.5 |
| all shards have moved | 12.8, 12.1, 15.5 | 15.0, 14.6, 14.4 |

In 0.8.0 the cost was a second pass over the log for the other shards, or over its unsaved part if the loss came later. A later loss gains less, since builds under way end first.
**At full scale the outage is still not a matter of seconds.** The fetch took 74 s there, and no order shortens it. That size has not been run. With one list node, as in a local cluster, all shards are lost and there is nothing to put first.

**A hurry that begins with the move did harm at full scale.** Copies that were paused from the start fetched nothing, so [the log was fetched twice](runs/full-run-of-0.8.0.md#the-second-round), and the hurried shards moved no sooner than all had without it.

Since 0.9.0 a paused backfill joins the step of one that begins, and only its build is skipped. The step also saves what it has fetched before it skips any build, so a later step fetches only what the log has gained since.
In `AdvancerTest` the log sent 10,000 events for a history of 5,000, and now 5,000. The fix has not run at full scale.

| other ways | verdict |
| --- | --- |
| control hurries only once every copy reports progress | A restart or a late row node would still fetch twice |
| a flag in the plan that tells giving way from an operator's pause | It changes the wire, and a step already goes on fetching for copies that an operator pauses later |

The skipped copies still lose their presort, and the posts are sorted again for them.

## The wait for a witness

Row copies that have read the same log replicas [wait for the list copy](not-waiting.md#a-lost-list-copy). I first removed that wait altogether, since chunks now carry the log's checksums.
A review by a second model refused this. A list node that only pauses for 4 s would have let copies take over that one faulty log replica had fed.

So the 30 s stay for a node that is silent, stands still or lacks room, and two things changed:

- The row copies digest during those 30 s, and no longer after them.
- They do not wait for a list copy that is being rebuilt from nothing. It reads one log replica too, and would serve with no comparison at all.

## Two list copies of the content

`deploy` gave the content a second list copy only from ten list nodes on. It now does so for fewer, if their memory holds it beside all the data that the weakest role can carry. It also prefers a number of content shards that allows it.
Machines with 4 GiB a core mostly lack that room. Each copy needs a node for every content shard, so up to three list nodes never get it. Lifting that would change the placement of existing cluster files.

## The full list store

The [refusal itself stays](bugs/full-list-store-refuses-writes-in-a-move.md). Lending a move the room that is kept for deletes would let that bug's script pass, which sends one write.
I left it, since steady writers would use that room up and then be refused as before, with no room for deletes.
