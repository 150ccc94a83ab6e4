# One cluster version

Current.

## The problem

Every release promised a rolling upgrade from all releases since 0.2.0. The handshake had one version for all of them, so each feature that an old node would misread found out by itself who its peers were.
By 0.9.3 there were seven such checks: for erased events, short texts, salts, implied deletes, store nodes, log nodes and the form of digests. Eras and views had further ones. 83 files of the product mentioned an earlier release.

Each check had its own gaps, and several became bugs:

- A list node that was off during an upgrade came back and [barred all sound row copies](bugs/rollback-to-a-node-that-missed-the-upgrade.md). Another [misread erased texts](bugs/old-store-node-misreads-erased-texts.md).
- A view began to serve beside a node that was too old for it, since only one side's nodes were asked.
- No text was erased until all nodes of both data centers had been up at the same moment, even in a new cluster.

The next kinds of event would each have needed another check.

## The options

| option | |
| --- | --- |
| go on with a check for each feature | Any two releases can meet, and that is the trouble: `UpgradeIT` built ten old releases and was the longest test, and still missed the cases above |
| upgrade only with all nodes stopped | It needs no code, but every release would cost an outage |
| **one recorded version, and only the last release as a peer** | Kafka has such a version, and TigerBeetle names the oldest release that may upgrade. An older cluster must take two steps, or stop |

The third deleted about 880 lines of the product, and [the end of lenient digests](old-totals-and-old-tops.md) about 570 more. Commit 6846099f last has all the old checks.

## Where the record is kept

| place | |
| --- | --- |
| control's log | It is the obvious place. But the handshake needs the version before any Raft group runs, and control's log goes back when disks are put back, and starts afresh in a refill. Each data center would also have its own record |
| the cluster file | An operator would have to edit it, and an old copy would undo the record |
| **each node's roster** | It already holds what no file may undo, and spreads by `greet`. The version only rises, so merging needs no order |

Control's leader still makes the decision. The record needs no consensus, because it states a fact that stays true: a folder that 0.10.0 has opened has label 8, which older releases refuse.
If all nodes forgot the record, control would just make it again. An old program can only come back on an empty or restored folder, and any node that knows the record refuses it.

Greetings take up to a second and a half to spread the record. A new cluster would have answered 501 for that long, so control's state carries the version too, and no node serves before it has that state.

## Who is waited for

A silent node may only be cut off, and recording without it would shut it out, or its whole data center after a partition. So control waits for it, and the status names it.
That would never end for an abandoned side, or for list nodes and drained nodes that were switched off for good. They are left out, and are shut out if they return on the old release.
Each side's leader asks only its own nodes, since the other side's store nodes need not be in reach. It remembers each answer, so the nodes need never be up together.

## Telling 0.9.3 from older releases

Releases 0.2.0 to 0.9.3 have the same handshake. So a node that meets it holds the connection back, asks the peer for its `info`, and goes on only if that names 0.9.3. This costs one call for each new connection, and only until the record.

The first design shut an old node out wholly. That had a hole: an abandoned side that returned on 0.9.3 would never have heard that it was abandoned, and would have gone on acknowledging writes.
So `abandoned` and `info` use a connection of their own, which reaches any release. `abandoned_side_that_missed_the_upgrade` shows that on real processes.

Old commands are refused too. The `refill` of an old release once needed a class of its own to stop it.

## What stays for 0.9.3

That release still asks five calls about single features, and takes a refusal for an old peer. Without an answer to `salt_readers`, its gateways would give out tops that the new ones refuse, and a reader behind a balancer would reload at every second refresh.
`ReleaseProbes` answers them with constants. A digest's report must also still say that it is current, or control of 0.9.3 would excuse differences in it. Both can go with the next version.

## The tests

`OlderPeersTest` has the handshake, and `ClusterVersionTest` has the record, in the simulation. `UpgradeIT` now has three clusters in the place of ten, since `StoredClusterTest` opens the files of every release.
