# Content has shards of its own

Current. Very small machines get [up to 16 content shards](one-core-machines.md).

A page's 50 entries have about 30 authors, so a gather called nearly every node of a copy. That capped a copy's width.
The first run on 1,000 machines had 12 list nodes and 30 row copies of 12, and could take only a tenth of the data and pages.

## Options

| option | a page's store calls | cost |
| --- | --- | --- |
| wide copies | up to 50 | 10,000 pages a second would be about 600,000 messages for the gateways |
| more copies of a narrow width, as before | the width | no more room for data, and the list store has one copy |
| two halves of every shard, placed apart under one epoch | 9 at rest | holders, reports, digests and verification all gain a half, and control's records change. During a move, a gather reaches both stores' teams |
| **separate shards for content** | 9, also during a move | an operator sees two kinds of shard |

Only the last was built. A page already gathered from shards with different epochs, so nothing needs a user's feed and posts to change
stores together. With at most eight content shards, the bound follows from counting them, whatever the placement, the nodes' health or the move's state.
Stores, cuts and plans did not change at all, and a cluster without content shards is placed as it was.

What it did need is several list copies of a shard, since eight one-core nodes cannot answer 80,000 gathers a second. Control's sets of copies became
64 bits wide. A shard's list copies come and go together, so the records still have one bit for them, and keep their format.

Two things nearly went wrong:

- Seven list copies would have outvoted three row copies that serve, and had them all freed. List copies now share one vote.
- Content shards have the last numbers, so doubling waves would have moved all of them in the last step, with eight ninths of the calls. They go first.

## Nodes of their own, or not

Content is a fifth of the data and most of a page's work. In a store of 17 nodes, eight that hold only content would leave nine for four fifths of the data. So
nodes hold both kinds until a store can spare three whole teams: 39 list nodes, or 80 row nodes. Those thresholds come from arithmetic, not from runs.

## What it does not solve

- A content shard is an eighth of all posts and counters, and must fit one node. At full scale that is 1.6 GB.
- Every content team applies every event.
- A cluster that is not split has at most eight nodes in a copy, but in mid-move a gather reaches both stores: up to 13 calls on 8 list and 12 row nodes.
