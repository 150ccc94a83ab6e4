# A row copy stands in for a slow list node

Current.

## The problem

[Spare list copies](spare-list-copies.md) need memory that a large list store does not have. Late in a move there are two or three more copies of each shard, which are live and verified, and nobody reads them.
On busy hosts, 13 of 20 shards were verified after 36 s of a move of 69, and then waited for the rest, since all shards cut over together.

## The decisions

| question | option | verdict |
| --- | --- | --- |
| Which copies | any that has been verified | Rejected. After a hold of hours, `cutover` would let them answer before the last verification. That is [a bug that we have had](bugs/copy-goes-wrong-before-its-cutover.md) |
| | **those that could cut over now** | Chosen. The shard is bound for its cutover, and its last verification is still valid. So a stand-in shows nothing that the cutover would not |
| Who checks | the gateway alone | Rejected. Its status may be a second old, and an operator who rolls back distrusts the row store |
| | **the row node too** | Chosen. It accepts the list store's epoch only while its plan says so, and only for the very copy that passed. A node gets plans together with cuts, so one that has missed a rollback also lacks the later cuts |
| When to ask | tie every call to a row copy | Rejected. Without the injected latency a row copy would often win, so it would serve before its cutover with no need |
| | **as a replica with the least of flaws** | Chosen. A sound list copy comes first, and a late, stalled or starved one comes after the stand-ins. A stand-in is tied only to another, and gets no probes |
| What the header covers | any part of the page | Rejected. A page of a held shard may gather from another shard's stand-in, and would seem to break the promise |
| | **the feed's row** | Chosen, like `Feedshift-Store`. A metric counts all calls |

The optional views have no stand-in, since a shard's verification may be older than a view. A second move needs none, since its source has three copies.

## What it gives

In the simulation, with the list node paused for 40 ms of every 80, no page took 15 ms while the shard waited for its cutover. Without stand-ins they took the length of a pause.

In three runs at `box` with one machine of each role starved, 0, 6 and 0 pages came from a stand-in. Those clusters had spare list copies, which come first. No run has timed stand-ins beside a lone list copy.

**It helps only between a shard's verification and its cutover,** so it cannot lower the worst 10 s of a run by itself. The baseline and the backfill need the spare copies.
