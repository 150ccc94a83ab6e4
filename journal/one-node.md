# Measuring one node at its full size

Current.

0.2.0 passed every run of `box`, and then failed at full scale: a page on the row store cost ten times what its model said. A `box` node holds
so little that every cache hits. So we needed a node with its real data on one machine, and a way to compare releases while the stores were being rewritten.

## The options

| option | for | against |
| --- | --- | --- |
| call the engine and the list store directly, as the first studies did | no sockets, and quick to write | it breaks with every change inside a store, cannot run an older release, and leaves out TLS, the loop and the node's own choices of memory |
| a real cluster with one large node | nothing is played | the log would need all 748M events, which took 19 minutes on 80 machines |
| **the release's own process, among stand-ins** | it depends only on the wire, which stays compatible. `deploy` and the launcher choose the layout, heap and collector | the log's part must be generated, and relays are not run |

The stand-in log derives changes with the real `ChangeWriter`, from the events of `bench`. That takes about 30 s on 8 cores for two shards, so they are kept in files.
Pages come from the reference model and not from the node. A node with only content has no feeds to ask, and every answer can then be checked.

## A quarter of a node

A whole row node, its scratch files and its changes would take about 40 GB of disk, for each release. So a run loads a quarter of the shards, each at its full size, with a quarter of the
memory. The keys of four pages share a gather, which keeps the size and rate of calls. Two things are then overstated, for every release:

- What a node pays once counts four times. On the new list store, the loop that fetches each cut is a quarter of the live cost.
- 80,000 pages bring only a quarter of the calls, so code that is not yet compiled weighs more in the first pages. The content node's first pages took 8.2 CPU-s, and later ones 4.8.

Cuts stop while pages are read. That gives the model one cut to answer for, and leaves no doubt about whose time it was.

## What it showed

On a shared AMD EPYC. Earlier prototypes had called the stores directly, with no network.

| 0.2.0 | studies | `bench node`, two runs |
| --- | --- | --- |
| a row page, first, µs | 1,200 | 1,080, 1,560 |
| the same after live traffic; after the page cache is dropped | | 1,430, 1,300; 2,260, 2,310 |
| live events on a list node, cores for each 24th | 0.25 | 0.39, 0.42 |
| the same on a row node | 0.11 | 0.177, 0.179 |
| build, CPU-s for each million entries | 0.38 | 0.71, 0.74 |
| GB into the busiest row node, computed | 14.6 | 15.4 |
| a gateway's messages a second: list, row | 54,400, 40,000 | 54,000, 39,700 |

It reproduces the failure. The first pages differ most between runs, since other nodes may be building meanwhile.

We had expected content on few nodes to be a pure gain. It halved a gateway's messages, but the benchmark computed 20.1 GB into the busiest row node: two nodes of a team now fetch all of the content's changes.

## What went wrong

- A node touches its heap as it starts, which cost a list node 16 CPU-s and was counted as its build. A run now waits until the node is quiet.
- At a thousandth of the scale, one second of live traffic had no events at all. The test noticed, because it feeds the benchmark stale answers and demands that they are caught.
