# One data center, and a second one later

Current.

## The problem

A new team had to have two data centers, and to start on the store that it is meant to leave. [`dev`](dev.md) had shown that the roles work without either. What was left was how a west joins,
and how to tell a lone cluster from one whose file has lost its west. A lone side vouches for its own disks and waits for no one's events, so the mistake would give stale answers with no `Feedshift-Behind`.

## Joining

| option | verdict |
| --- | --- |
| Every role follows the new file while it runs | Not built. Freshness, the mirror, control's pairing and the flow control each decide at their start whether there is another side, and each would need a second state for one day of a cluster's life |
| **A rolling restart of the east, and then a refill of the west** | Chosen. Both exist, and the east then sees an ordinary partition. The price is `Feedshift-Behind` on its answers until the west serves |

The west always starts on the row store. The two sides already move independently, so it needs no list nodes whichever store the east is on.

## A file that lacks the west

| option | verdict |
| --- | --- |
| A field that says "alone" | Not built. An older copy of the file would still have it |
| **What the nodes have recorded** | Chosen. A node that started alone restarts once control names a peer, and such a control replica makes no cut. A node also refuses to start with a file that has fewer nodes than its roster, is no older, and lacks the west or a list store |

`refill` first checks that every running node of the east has restarted with the new file. Otherwise they would all restart together at the join.

One case is left, and the manual states it. If a lone side's disks and its file all go back to before the join, nothing on that side can know.

## What was run

`faults/refill/second_data_center_joins.py` joins three nodes to three under writes: 1,975 events were counted on both sides, and no call failed. Its calls try the second gateway while one restarts.
Afterwards the east served neither from its earlier file, nor from one with the west deleted. The simulation does not draw a join, and none ran with an archive or after a second move.

## A regression

`abandon` made "alone" follow the live cluster file. A running gateway then waited for a west that it never sampled, so step 2 of a join stopped all of the east's reads.
I had not run the join again after that change, and an independent test by a model found it. A gateway now goes by the file that it started with. `faults/operations/joined_cluster_file_stops_the_lone_sides_reads.py` shows it.
