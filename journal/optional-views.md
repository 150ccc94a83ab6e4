# Adding tables to a cluster that serves

Current. Views have since got [a secret key](keyed-views.md).

Apps need "did I like this", who likes a post, who follows a user, and totals that fall. All need new tables, over the whole history, in clusters that already run. [The views' page](../docs/views.md) describes what was built.

## Where the new tables go

| option | why not |
| --- | --- |
| Rebuild each copy with the new tables, one at a time | A shard on the list store has one copy, so it would stop serving. It also repeats the fan-out, which is most of a move |
| Build a successor beside each copy, and swap | It needs the list store's memory twice |
| Replay the past into the copy that serves | One copy would stand at two places in the log, and manifests, digests, references and transfers all assume one |
| **A separate store for each view and shard** | This was chosen. It costs further files, fetches and threads |

A separate store is a copy like any other, so the existing parts build, throttle, digest and ship it. A node runs them once more for each view, on a `Host` that shifts their call ids and folder.
With no view on, none of that exists. New fields in records and messages take no byte while they are null.

Control could have tracked each view's copies. But then every rule of the move, the rollback and the repair would have needed a case for views.
Instead the node joins its reports: once a view keeps up, a copy has applied a cut only when its views have, and its digest includes theirs. Before that, a slow build holds nothing up.
The price is that a damaged view makes the whole copy unfit until that view is rebuilt.

## The tables

- A list of likers is a feed's row, with the user as the entry's id. Feeds already cope with a million entries, late arrivals and an import that gives all one time.
- A row's key is one number, and a post has two. A hash alone would let two posts share likers, so each state, entry and count also names the author.
- A count changes only when a user's deciding event flips, which takes one look-up for each like. Counting at read time would make a popular post heavy.
- A count that returns to zero is written, as is one that a step leaves at zero. Otherwise the digest would depend on how the events fell into steps.
- Totals keep one byte of facts for each post, joined by bitwise or. So a delete before its post, and a rival content, give the same result in any order.

## A like's cost

`LikeCostBenchmark` applies two million likes, on a machine that other work shared. The first figure of a pair is for five million posts of Zipf popularity, and the second for a single post.

| for each like | on the log, ns | sent, bytes | in the store, ns | stored, bytes |
| --- | --- | --- | --- | --- |
| list store, main tables | 99, 90 | 20, 7 | 1,041, 716 | 68, 47 |
| list store, `likes` | 53, 54 | 40 | 1,936, 1,921 | 137, 80 |
| row store, main tables | 93, 45 | 20, 7 | 682, 358 | 27, 18 |
| row store, `likes` | 64, 33 | 40 | 1,960, 1,529 | 79, 48 |

At the full scale's 276,000 likes a second, that is 0.55 cores for one copy of all shards. The data fitted the page cache. Beyond it, a look-up may read the disk, and that was not measured.

## The hot set

A page that the hot set covers makes one round of calls, for its feed. With `include=likes` it makes the second round too, as a page without a hot set does.
To avoid that, the stores would have to send each cut's changes of counts, since the log cannot tell which likes flip a state. And `liked` would need a second table by viewer, beside the feeds, which doubles a like's cost. So the hot set holds nothing of the views.

## Mistakes

- The first call ids were already those of erasure, and no row node could start. Compiling does not show that, but any simulation test does.
- In a quiet cluster, control dropped a record that changed only a view, as empty.
- A planted wrong count on the list store was found by the verification, and yet the view was called `serving`. The mismatch had ended the trust in every row copy, so none was left to wait for. The barred copies answered nothing, but `views enable --wait` would have succeeded. `MismatchTest` now has the case.
- A list node that restarted could give a view memory that its feeds needed. A simulation test for this passed without the fix, so a unit test in `RebuildShareTest` took its place.

## Runs on real processes

Each had both data centers on four cores of a busy machine, so its latencies say little.

| run | result |
| --- | --- |
| `bench --scale small --shape social` | 468,248 events and a move; none wrong of 211,841 answers, and no failed call |
| `chaos --views --minutes 2 --rate 150` | six faults; none wrong of 41,141 answers |
| `faults/views/views_are_built_while_nodes_die.py`, from 0.6.1 | both views were built under writes, a move and four kills; none wrong of 699 answers, and all lists right |
