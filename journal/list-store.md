# The list store: chains of unchanging blocks

Current for the chains. The arrays and "One limit" are replaced by [list-budget](list-budget.md).

## The problem

The list store must answer at any of the last few seconds of cuts, and hold one version still for a digest. At full scale a
shard has 84M feed entries, and three shards share a heap. An object or a version for every cell does not fit.

The first design kept recent runs over a base, and folded them in. At full scale it missed 30 ms before the move had begun. Collection took 43%
of its live work and folding 32%, and every page waits for all list nodes. Its size was an estimate, which fell only when further events came.

## Options

| option | result |
| --- | --- |
| memory runs alone, merged like the row store's | not built. A merge into the bottom run needs the shard twice, and the two stores would share every bug |
| another collector | G1 with huge pages ran the new store 26% cheaper, but needed a full collection in a rebuild |
| chains of blocks, with size classes whose gaps never join | 4.5 GB after a load, against 3.3. All feeds grow together, and leave their old sizes behind |
| chains of blocks, with gaps that join | chosen |

An append gives each of its keys one new block in a large array. The block names the one that it replaces, for readers of older versions,
and the rest of its row. Readers take no lock, and the collector has nothing to trace.

| one full-scale shard, without a network | folding | the prototype |
| --- | --- | --- |
| 60 s of live traffic: applying + collector, CPU-s | 8.5 + 6.5 | 6.1 + 0.4 |
| one cut's step: median, p99, ms | 2.5, 26 | 4.9, 6.2 |
| loading the history: applying + collector, CPU-s | 259 + 116 | 210 + 4.6 |
| heap after a load, MB | 3,168 | 3,418 |
| a digest, CPU-s | 3.5 to 3.9 | 5.7 |

The prototype never gave an array back. Counting only the blocks in use would have hidden that: gaps left by short posts are of no use to long
ones, or to another shard. So the size is that of the arrays and the index, and a compactor empties the sparsest arrays. It also joins each feed that gets a
marker, which drops void entries. It makes no version, so it can run while no events come.

A pin still stops all freeing: 30 s cost a shard 185 MB. That shows in the size, and comes back afterwards.

## Measured

`bench node --only list`, beside 0.2.0 in the same run, on a busy machine. Each column is one run, and no answer was wrong.

| | gaps in a tree, under a profiler | size classes, and chunks side by side | size classes, as kept |
| --- | --- | --- | --- |
| live cores for a 24th of the data; 0.2.0's | 0.198; 0.433 | 0.185; 0.404 | 0.169; 0.405 |
| their ratio | 0.46 | 0.46 | 0.42 |
| the ratio for a page | 0.63 | 0.58 | 0.52 |

Putting a new chunk before a short link without decoding it seemed sure to save a fifth of a step. It saved nothing, probably since links then fill twice as fast.
Of what is left, two fifths are the node's loop, collector and timers. About half of an append waits for memory.

## One limit

Likes of many posts, a healed partition and a rollback could each end a list node. The refusal covered only some events, and nothing stopped a step that did not fit.
Now every step counts its run as it builds it, and stops before the node passes its limit. Control's refusal comes earlier, and goes by the same bytes.

- **Events that the other side has saved** cannot be refused. Holding them back after a partition would fail all reads, so each parted side takes
  half of the room that was left. That is a guess: follows on one side multiply posts on the other. A copy that still does not fit is emptied and says why.
- **A copy that serves nothing** is given up at the limit. Rolling back only the shards that fit would leave the node full, so a rollback waits whole.
- **References in place of entries** save room, but slow pages for good. A row replay waits for disk instead. Only a serving list copy may still write them, since
  a replay can write many times what live steps wrote, and its reads would otherwise fail. Its shard then says so.
- **Deletes** of posts that have not arrived take memory, so they too are refused in the end.

A rollback still ended both list nodes when they had 8 cores. The guess was that the builders' memory was not counted. A heap dump showed 270 MB of 420 in
copies that `finish` had freed: each thread's tools for merging feeds pointed at the last copy that it had digested, so more threads kept more copies.
The tools are now held weakly, and a closed store lets go of its content, since a running step also holds the copies that it has given up.
The builders and the spool took 120 MB more, where 88 were planned, so a small heap now gets fewer builders.

A new control leader in a partition does not know how much room was left, and halves the rest again.
