# The checks of release 0.13.0

Six independent tests, by models, ran on real processes with four cores each. The host took up to 55% of those cores at times, so they say little about the promised times. Each fix's script has run once or twice, and most of their controls have not run again.

## What they found

| code | part | found |
| --- | --- | --- |
| 0.12.0 | the log, control and reads | Five bugs, one of them [a lost write](../bugs/refill-drops-an-acknowledged-rival-after-a-power-cut.md). Two recorded runs with power cuts, and with failed, hung and full disks, lost nothing |
| 0.12.0 | the operator's tools | Three bugs. Backups, restores, upgrades and refills held, with no traffic beside them |
| 0.12.0 | data of unusual shapes, and the clients | Two bugs. A model of 21,700 odd events matched both stores |
| the fixes | the lead, the restart proof, streams and watchers | Four bugs, of which the fixes had caused two. A recorded run of 200 s lost nothing and answered rightly |
| the fixes | the stores and the move | One bug, which a fix had caused. A recorded run and two rolling upgrades from 0.12.0 had no wrong data and no mismatch |
| the fixes | bounded calls and long reads | One bug of the upgrade. 120,000 events in a cluster of mixed releases gave no wrong page or digest |

Twelve of those 16 are fixed, and one of the twelve is only narrowed. The [known issues](../../docs/known-issues.md) have the other four. Nobody has tried to break the mends of the fixes, or the changes to spare list copies.

The four recorded runs of the fixes all got a failing verdict. Their checker still expected `after=now` to wait, and calls were slow on the busy cores. In one upgrade, 178 calls failed, which is the first lead below.

## The work on speed, and the pledges

A seventh independent test, by a model, had four to six cores. It found no lost data and no wrong answer, and two outages that the [pledges](../pledges.md) had caused.
One [is mended](../bugs/deaf-member-keeps-ending-a-pledge.md). The other, a minute's wait after a firewall's resets and a death, is a known issue.

| run | result |
| --- | --- |
| nine moves of about 10M events, with two starved row nodes, kills, a pause and a rollback | Sampled feeds and counters matched its model, and no copies differed |
| three recorded runs: beside nodes of 0.12.0, with refills and power cuts, and with partial cuts and drains | No new wrong answer. Calls failed while two log nodes were down. Five writes took up to 3.8 s while one log node's answers were dropped, which was not traced |
| a pledged proof that was put back with its disk, with the pledge current, ended and lapsed | Nothing was lost |
| a list node that returns after a rollback | No read failed |

Its recorded runs came before the last mends of the pledges. Its moves still had the [division of builds](../split-builds.md), which was taken out afterwards.

## Leads

These come from reading, unless they say otherwise. Nobody has shown them or ruled them out.

### The log and control

- Seen once in two runs: after a clean stop of control's leader, all three log leaders passed the lead round for 10 s, since none reached control.
- In the simulation of 0.12.0, a flapping control leader made the other side lack events of over 3 s ago. The flapping is mended, but nobody traced whether those answers should have said that they were behind.
- A gateway that restarts while its control is down may give 503 to a write whose session is from before a refill.
- `PartitionWriter` tests no link while a bulk append is in flight.
- Store nodes can stay with a slow log follower once `LogCalls.mayBeNarrow` is set.
- `LogClient` and `LogPoll` take every `OVERLOADED` for a sign of work, also one from a full send queue or a hung read.
- `DeletedTextCount` takes time in the square of an author's edits. A starved log node answered it once with 503.
- A follower that a mirror's pull finds behind narrows its mark until it takes its next entry.
- The stream shares the log's background threads with a move's chunks, so a move may delay it.

### The archive, erasure and backups

- A refill or a join may archive nothing while it copies the home stream.
- After a replaced machine has returned, an earlier purge is not widened to the events that it carries over.
- A purge passes over a gateway that is silent for 1.2 s, and can then break its export.
- Pieces of a backup are matched by 31 bits, so two of a year's hourly pieces collide in about 2% of chains.
- The export of an empty cluster has no position, so a second `export -o` to that name is refused.

### The stores, reads and clients

- Seen once, with two clusters on four cores: 50 of 1,347 bystanders' calls failed while the same 50,000 posts got their fifth hide or unhide. A post with four or more takes a look-up of its own.
- On those cores, two moves of histories with some 500,000 edits or takedowns had reached only 77 to 90% after 150 s, when they were ended.
- If one gateway gets all the dear reads, a row store that stalls on those may pass the trial.
- `Pages.retryDisk` holds the lock of all pages while it asks a disk that may hang.
- In a mixed cluster, a report of 0.12.0 agrees with two new ones that differ from each other.
- At full scale, control named 11 of the 24 gateways as far slower than the others in their calls to row nodes, around the cutover, and so did not go by them. That rule may be too quick to discount a gateway.
- At full scale, one list node found its memory short near the end of the load, and dropped three spare copies for two minutes.
- Nobody has tried a row node's rehearsal on a full disk, or a gateway's load of restaurants in a second move.
- A deep cursor in a list store's long row walks all earlier chunks on the network thread. One unfollow rewrites a whole home feed there in one piece.
- While gateways are upgraded and the log is not, each watcher with a viewer makes a read of its own every 400 ms.
- One session's 409 makes a client forget what its stream has given.
- Seen twice in one run: 503 `control did not say whether the view graph serves`, for a view that was off.
